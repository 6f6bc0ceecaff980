"""A replica comes back after the log has been trimmed past it. One peer is down, and one byte of
the other's journal is damaged.

That peer's memory is sound, and it writes a new checkpoint from it. The replica must then catch up.
CONTROL=1 damages no byte.
"""

import glob
import os
import time

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import SMALL, NodeByNode

LATE, DAMAGED, DOWN, LIMIT = "replica-0-0", "replica-0-1", "replica-0-2", 30


def scenario():
    with NodeByNode(*SMALL, trim_slack_s=1) as cluster:
        cluster.start_all()
        # A checkpoint that is smaller than the missed slots would be offered as a shortcut.
        cluster.fill("/acme", 100_000)
        time.sleep(2)
        cluster.kill(LATE)
        time.sleep(1)
        cluster.run("create", "/acme/written-meanwhile")
        written, acceptors = cluster.part(DAMAGED, "replica")["applied"], cluster.named("acceptor")
        time.sleep(5)
        trimmed = lambda: min(cluster.part(name, "acceptor").get("trimmed", 0) for name in acceptors)
        wait_for(60, lambda: trimmed() >= written, "the log is not trimmed")
        cluster.kill(DOWN)
        found = [
            (path, at)
            for path in glob.glob(f"{cluster.checkpoints(DAMAGED)}/journal-*")
            if (at := open(path, "rb").read().find(b"written-meanwhile")) >= 0
        ]
        need(found, "the write is not in the journal")
        for path, at in [] if CONTROL else found:
            os.pwrite(os.open(path, os.O_WRONLY), b"W", at)
        cluster.start(LATE)
        if cluster.serve(LATE, seconds=LIMIT):
            need(
                cluster.node(LATE)["counts"]["slots_recited"] or cluster.node(LATE)["counts"]["rebuilds"],
                "the log was not trimmed",
            )
            return False, "the replica caught up"
        return True, (
            f"the replica had not caught up after {LIMIT} s, while its peer rewrote its whole checkpoint "
            f"{cluster.node(DAMAGED)['counts']['compactions']} times; it says {cluster.node(LATE).get('waiting')}"
        )


main(scenario)
