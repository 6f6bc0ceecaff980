"""If `health --may-stop HOST` exits 0, that host must come back from a restart with no operator.

A renewed certificate of db3's acceptor arrives cut short, and the node ignores it, as docs/security.md says. With CA=1
db3's ca.pem gets a line that is not understood instead, for which `health` itself says that the node cannot start
again. With CONTROL=1 the files are sound.
"""

import os
import time

from estate import Estate, name_of

from harness.case import CONTROL, main, short, within


def scenario():
    with Estate(["east", "west", "north"], "--lanes", 1, machines=3) as cluster:
        cluster.deploy()
        cluster.run("certs", "renew")
        cluster.copy_files(3)
        file = cluster.etc(3) / "certs" / ("ca.pem" if os.environ.get("CA") else "acceptor-0-2.pem")
        text = file.read_text()
        if not CONTROL:
            file.write_text(text + "revoke: shop\n" if os.environ.get("CA") else text[:300])
        time.sleep(3)
        health, asked = cluster.health(), cluster.do("health", "--may-stop", name_of(3))
        if asked.returncode != 0:
            return False, f"it was refused: {short(asked.said)}"
        cluster.halt(3)
        cluster.boot(3)
        within(15, cluster.is_well)
        down = [name for name, it in cluster.nodes().items() if not it["up"]]
        return bool(down), f"`health` gave {health}, `--may-stop` said {short(asked.said)!r}, and {down} stay down"


main(scenario)
