"""If `health --may-stop NODE` exits 0, stopping that node's process must cause no outage.

One server of three is down. The case asks about a batcher of another, and sends SIGTERM to the PID that `status`
gives for it. Requests must be served within 15 s. With CONTROL=1 each member has a process of its own.
"""

import os
import signal
import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.layouts import on_host, serves
from harness.servers import Servers


def scenario():
    with Servers() as cluster:
        cluster.start_all() if CONTROL else cluster.start_servers()
        cluster.run("healing", "off")
        host, _, down = cluster.servers
        cluster.stop(*(on_host(cluster, down) if CONTROL else [down]))
        need(serves(cluster), "two servers do not serve")
        batcher = cluster.member(host, "batcher")
        time.sleep(2)
        is_safe, said = cluster.outcome("health", "--may-stop", batcher)
        if not is_safe:
            return False, f"it was refused: {short(said)}"
        os.kill(cluster.node(batcher)["pid"], signal.SIGTERM)
        wait_for(10, lambda: not cluster.node(batcher).get("up"), "it did not stop")
        time.sleep(3)
        is_served = serves(cluster, 15)
        return (
            not is_served,
            f"`health` said {short(said)!r}, and then {'it served' if is_served else 'nothing was served'}",
        )


main(scenario)
