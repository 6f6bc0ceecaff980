"""A replica that is absent gets a successor, "unless it has been added and not yet started" (docs/healing.md).

With healing off, a replica is added, and serves. After a power cut its machine stays dead, and the operator
turns healing on. CONTROL=1 turns healing on before the power cut.
"""

import time

from harness.case import CONTROL, main, need, within
from harness.layouts import add, small, troubles, zoned

ON = ("healing", "on", "--absence", 2, "--rebuild-after", 4)


def scenario():
    with small("--spares", 1, hosts=zoned(2, 2, 2)) as cluster:
        cluster.start_all()
        cluster.run(*(ON if CONTROL else ("healing", "off")))
        new = add(cluster, "replica", "127.0.1.9", 7900, "--shard", 0, "--zone", "z1")
        need(cluster.serve(new), "it does not serve")
        time.sleep(12)
        cluster.kill(*cluster.running)
        cluster.start(*cluster.members)
        need(cluster.serve(*cluster.named("replica")), "the cluster did not come back")
        cluster.run(*ON)
        is_replaced = within(20, lambda: (nodes := cluster.nodes()) and new not in nodes, pause=0.5)
        return not is_replaced, f"replaced: {bool(is_replaced)}; {troubles(cluster)}"


main(scenario)
