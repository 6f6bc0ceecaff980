"""One acceptor of a column is dead, and a second's process is restarted. An operator's change comes at that time.

The grid is 3 x 2, with healing off, and the new process's syncs take 30 ms.
The change is proposed only after the new process has started, so it is not undecided
at the restart. WHEN=waiting: the command is given while the process is down. WHEN=later: it is given after the new
process has been believed, while it copies votes onto a disk whose syncs take 0.3 s. The cluster must serve with no
operator. With CONTROL=1 the command comes once the new process votes.
"""

import os
import subprocess
import time

from harness.case import CONTROL, main, need, say, short, wait_for
from harness.disks import SlowSyncs
from harness.layouts import columns, serves, small, troubles

WHEN = os.environ.get("WHEN", "waiting")


def scenario():
    with small("--grid", "3x2", hosts=[f"127.0.1.{n}" for n in range(1, 7)]) as cluster:
        disk = SlowSyncs(int(os.environ.get("SYNC_MS", 30)))
        cluster.start_all()
        dead, second, _ = columns(cluster)[0]
        cluster.kill(dead)
        time.sleep(3)
        need(serves(cluster), "the cluster does not serve")
        epoch = cluster.status()["epoch"]

        def command():
            add = ("member", "add", "acceptor", "--address", "127.0.1.7:7400", "--no-wait", "--timeout", 15)
            return cluster.spawn(*add, stderr=subprocess.PIPE)

        cluster.stop(second)
        if WHEN == "waiting" and not CONTROL:
            order = command()
            time.sleep(1.5)
        need(cluster.status()["epoch"] == epoch, "the change was made before the restart")
        cluster.start(second, env=disk.env, after_reboot=False)
        if CONTROL:
            wait_for(20, lambda: cluster.is_voter(second), "the new process does not vote")
            order = command()
        elif WHEN == "later":
            wait_for(10, lambda: "the disk has all" in cluster.log(second), "the machine gave no word", pause=0.001)
            disk.take(300)
            time.sleep(0.2)
            order = command()
        said = short(order.communicate()[1])
        disk.take(0)
        is_served = serves(cluster, 20)
        say(said, troubles(cluster), cluster.log(second))
        return not is_served, (
            f"in epoch {cluster.status()['epoch']} the cluster {'served' if is_served else 'served nothing for 20 s'}; "
            f"the command said: {said}"
        )


main(scenario)
