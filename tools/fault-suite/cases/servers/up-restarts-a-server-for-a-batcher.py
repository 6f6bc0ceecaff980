"""Under `gridlog up --servers 3`, a batcher that gets another port must restart alone.

The case notes the process of the replica beside it, and moves the batcher. With DOWN=1 a third server is frozen
meanwhile, healing is off, and requests must be served within 15 s of each of up to twelve moves. With CONTROL=1 the
servers run under `gridlog host`.
"""

import os
import signal
import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import THREE_HOSTS, Launched
from harness.layouts import serves, troubles
from harness.machines import Machines

DOWN = os.environ.get("DOWN")


def beside(cluster, name, prefix):
    nodes = cluster.nodes()
    return next(
        other for other, it in nodes.items() if other.startswith(prefix) and it.get("pid") == nodes[name]["pid"]
    )


def scenario():
    layout = ["--servers", 3, "--batchers", 3, "--lanes", 1]
    with Machines(*layout[:4], "--cores", 4, hosts=THREE_HOSTS) if CONTROL else Launched(*layout) as cluster:
        if CONTROL:
            cluster.boot_all()
        cluster.run("healing", "off")
        if DOWN:
            third = next(it for it in cluster.named("acceptor") if it != cluster.leader())
            os.kill(cluster.node(third)["pid"], signal.SIGSTOP)
            need(serves(cluster), "two servers do not serve")
        for number in range(12 if DOWN else 1):
            time.sleep(2)
            leader = cluster.leader()
            batcher, replica = beside(cluster, leader, "batcher"), beside(cluster, leader, "replica")
            before, address = cluster.node(replica)["pid"], f"{cluster.host[batcher]}:{8000 + 2 * number}"
            cluster.attempt("member", "move", batcher, "--address", address, "--timeout", 10)
            need(cluster.node(batcher).get("address") == address, "the move was refused")
            wait_for(30, lambda: all(cluster.node(it).get("up") for it in (batcher, replica)), "they did not start")
            if DOWN and not serves(cluster, 15):
                return True, f"after move {number + 1} nothing is served: {short(troubles(cluster)[:190])}"
        after = cluster.node(replica)["pid"]
        return (
            not DOWN and after != before,
            f"it serves, and {replica} {'was' if after != before else 'was not'} restarted",
        )


main(scenario)
