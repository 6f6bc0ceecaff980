"""One bit goes bad in the memory of one replica. A move of that volume must not kill the replicas
of the other shard.

The destination's replicas are started again whenever they die, as `gridlog host` would. Each of the
source shard's replicas is the first choice of one of them. CONTROL=1 changes no bit.
"""

import time

from harness.case import CONTROL, main
from harness.cluster import SMALL, NodeByNode
from harness.disks import spoil_memory

LIMIT = 30


def scenario():
    with NodeByNode(*SMALL, "--shards", "2", "--replicas", "2") as cluster:
        cluster.start_all()
        cluster.run("split", "--pause")
        cluster.run("mkdir", "/acme")
        cluster.put("/acme", 0)
        cluster.run("create", "/acme/a-rather-unusual-name-0")
        time.sleep(2)
        if not CONTROL:
            spoil_memory(cluster, "replica-0-0", b"rather-unusual-name-0", b"rather-unusual-name-1")
        move, deaths, last = cluster.spawn("volume", "move", "acme", "1", "--timeout", str(LIMIT)), 0, ""
        end = time.monotonic() + LIMIT + 10
        while move.poll() is None and time.monotonic() < end:
            time.sleep(0.5)
            for name in "replica-1-0", "replica-1-1":
                if not cluster.is_running(name):
                    deaths, last = deaths + 1, cluster.last_words(name)
                    cluster.start(name)
        if deaths or move.poll() != 0:
            return True, (
                f"the destination's replicas died {deaths} times, and the move "
                f"{'finished' if move.poll() == 0 else 'did not finish'}: {last[-200:]}"
            )
        return False, "the move finished, and no replica died"


main(scenario)
