"""No replica is removed while any of its shard has diverged (docs/healing.md).

A replica is outvoted, and then stops. The leader nodes restart one at a time. The healer must not remove it.
CONTROL=1 leaves out those restarts.
"""

import time

from harness.case import CONTROL, main, need, short, wait_for, within
from harness.disks import diverge
from harness.layouts import small, troubles, zoned


def scenario():
    with small("--spares", 1, hosts=zoned(2, 2, 2)) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/v")
        cluster.run("create", "/v/the-right-name")
        right, *wrong = cluster.named("replica")
        time.sleep(1)
        cluster.wait_until_saved(right, *wrong)
        cluster.kill(right, *wrong)
        for name in wrong:
            diverge(cluster, name, b"the-right-name", b"the-wrong-name")
        need(cluster.serve(*wrong), "the majority does not serve")
        cluster.start(right)
        wait_for(30, lambda: cluster.has_diverged(right), "the replica was not outvoted")
        cluster.run("healing", "on", "--absence", 2, "--rebuild-after", 4)
        time.sleep(3)
        cluster.stop(right)
        for name in [] if CONTROL else cluster.named("leader"):
            cluster.stop(name)
            cluster.start(name)
            time.sleep(1)
        is_removed = within(25, lambda: (nodes := cluster.nodes()) and right not in nodes, pause=0.5)
        time.sleep(1)
        return bool(is_removed), f"removed: {is_removed}; /v has {short(cluster.run('ls', '/v'))}; {troubles(cluster)}"


main(scenario)
