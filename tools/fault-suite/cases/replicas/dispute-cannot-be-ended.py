"""The two replicas of a shard differ, so both stop. The operator knows which is wrong, and does
what the status says.

The case removes the wrong one. If that is refused, it stops it and tries again, and then starts it
with an empty folder. It never restarts the right one. CONTROL=1 makes no replica diverge.
"""

import time

from harness.case import CONTROL, main, say, wait_for
from harness.cluster import SMALL, NodeByNode
from harness.disks import diverge

WRONG, RIGHT = "replica-0-0", "replica-0-1"


def scenario():
    with NodeByNode(*SMALL, "--replicas", "2") as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/acme")
        cluster.run("create", "/acme/report-0")
        time.sleep(2)
        if not CONTROL:
            diverge(cluster, WRONG, b"report-0", b"report-1")
            wait_for(
                15, lambda: cluster.has_diverged(WRONG) and cluster.has_diverged(RIGHT), "the divergence is not noticed"
            )
            say("the status says:", cluster.node(RIGHT)["waiting"][0])
            time.sleep(2)
        remove = lambda: cluster.outcome("member", "remove", WRONG, "--force", "--timeout", "15", seconds=30)
        removed, refusal = remove()
        cluster.kill(WRONG)
        if not removed:
            time.sleep(3)
            removed, refusal = remove()
        if not removed:
            cluster.empty(WRONG)
            cluster.start(WRONG)
        if cluster.client(timeout=20)("stat", path="/acme/report-0")["ok"]:
            return False, f"the shard serves again, after the wrong replica was {'removed' if removed else 'emptied'}"
        return True, (
            f"the shard stays down, with the wrong replica {'removed' if removed else 'emptied'}"
            + ("" if removed else f"; `member remove --force` said: {refusal[-150:]}")
        )


main(scenario)
