"""One bit goes bad in the memory of one replica, and reaches its checkpoint. A new replica must
copy the other, sound peer.

Each peer takes a turn as the bad one, since the new replica's first choice is fixed. CONTROL=1
changes no bit.
"""

import time

from harness.case import CONTROL, main
from harness.cluster import SMALL, NodeByNode
from harness.disks import spoil_memory

NEW, LIMIT = "replica-0-2", 25


def rebuild_beside(bad):
    with NodeByNode(*SMALL, journal_floor_kib=64) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/acme")
        cluster.run("create", "/acme/a-rather-unusual-name-0")
        time.sleep(2)
        if not CONTROL:
            spoil_memory(cluster, bad, b"rather-unusual-name-0", b"rather-unusual-name-1")
        cluster.run("create", "/acme/z")
        cluster.checkpoint("replica-0-0", "replica-0-1")
        time.sleep(2)
        is_verified, _ = cluster.outcome("verify")
        cluster.kill(NEW)
        cluster.empty(NEW)
        cluster.start(NEW)
        if not cluster.serve(NEW, seconds=LIMIT):
            counts = cluster.node(NEW).get("counts", {})
            return (
                f"in {LIMIT} s the new replica copied {counts.get('rebuilds')} checkpoints, found "
                f"{counts.get('checkpoints_damaged')} damaged, "
                "and never served, beside a sound peer; `gridlog verify` had "
                f"{'passed' if is_verified else 'failed'} with the bad bit in {bad}"
            )


def scenario():
    saw = rebuild_beside("replica-0-0") or rebuild_beside("replica-0-1")
    return bool(saw), saw or "the new replica served, whichever peer had the bad bit"


main(scenario)
