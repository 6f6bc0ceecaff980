"""`gridlog host` must start the nodes that are added to its machine, also if that machine's first nodes are gone.

One of the first machines is emptied with `gridlog member drain --host`, and its service is stopped. Once it has been
mended, `gridlog member add-spare` adds it again. `gridlog host` is started there, and again whenever it ends. The two
new nodes must be up within 20 s.

CONTROL=1 gives the mended machine another name.
"""

import time

from harness.case import CONTROL, main, short, wait_for, within
from harness.machines import Machines

ZONES = {f"127.0.1.{n}": f"z{(n - 1) % 3}" for n in range(1, 7)}
DRAINED = "127.0.1.3"
MENDED = "127.0.1.9" if CONTROL else DRAINED


def scenario():
    layout = "--tls --spares 1 --batchers 3 --leaders 3 --proxies 3 --unbatchers 3"
    cluster = Machines(*layout.split(), hosts=[f"{host} {zone}" for host, zone in ZONES.items()])
    cluster.boot_all()
    cluster.run("member", "drain", "--host", DRAINED, "--timeout", 60)
    wait_for(30, lambda: cluster.services[DRAINED].poll() is not None, "the drained machine's nodes did not stop")
    cluster.halt(DRAINED)

    cluster.spawn("member", "add-spare", "--host", MENDED, "--zone", ZONES[DRAINED], "--timeout", 60)
    wait_for(30, lambda: cluster.nodes_on(MENDED), "the spares were not added")
    cluster.boot(MENDED)
    exits = []

    def are_up():
        time.sleep(0.5)
        if (status := cluster.services[MENDED].poll()) is not None:
            exits.append(status)
            cluster.boot(MENDED)
        return [it["up"] for it in cluster.nodes_on(MENDED).values()] == [True, True]

    if within(20, are_up):
        return False, f"the spares are up; `gridlog host` ended {len(exits)} times"
    return True, (
        f"the spares were not up after 20 s; `gridlog host` ended {len(exits)} times, with the status {set(exits)}: "
        + short(cluster.said_by(MENDED))
    )


main(scenario)
