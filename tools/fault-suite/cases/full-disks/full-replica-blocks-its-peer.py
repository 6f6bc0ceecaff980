"""One replica of three has a disk that is too small for its shard. Its two healthy peers must go on
as if it were dead.

A small volume is moved to that shard. The move must finish, and the log must be trimmed. CONTROL=1
stops the full replica before the move.
"""

import time

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import SMALL, NodeByNode

FULL, LIMIT = "replica-0-2", 45


def scenario():
    with NodeByNode(*SMALL, "--shards", "2", journal_floor_kib=64, trim_slack_s=1) as cluster:
        cluster.start_all()
        cluster.run("split", "--pause")
        for volume, shard in ("/acme", 0), ("/small", 1):
            cluster.run("mkdir", volume)
            cluster.put(volume, shard)
        cluster.fill("/acme", 200_000)
        time.sleep(4)
        # Otherwise the replica would read the log or a journal, and not a checkpoint.
        filled, acceptors = cluster.part("replica-0-0", "replica")["applied"], cluster.named("acceptor")
        trimmed = lambda: min(cluster.part(name, "acceptor").get("trimmed", 0) for name in acceptors)
        wait_for(60, lambda: trimmed() >= filled, "the log is not trimmed")
        compactions = lambda: min(cluster.node(f"replica-0-{n}")["counts"]["compactions"] for n in range(2))
        wait_for(60, compactions, "the peers make no checkpoint")
        # The peers keep their journals from the slot that it last told them of.
        wait_for(60, lambda: cluster.part(FULL, "replica")["durable"] >= filled, "the replica saves nothing")
        time.sleep(2)
        cluster.kill(FULL)
        cluster.empty(FULL)
        cluster.small_disk(cluster.folders[FULL], 3)
        cluster.start(FULL)
        wait_for(
            30, lambda: cluster.node(FULL).get("counts", {}).get("chunks_copied"), "the replica copies no checkpoint"
        )
        time.sleep(3)
        need(not cluster.serve(FULL, seconds=0), "the checkpoint fits on the small disk")
        if CONTROL:
            cluster.kill(FULL)
        began = time.monotonic()
        moved, said = cluster.outcome("volume", "move", "small", "0", "--timeout", str(LIMIT), seconds=LIMIT + 20)
        if moved:
            return False, f"the move took {time.monotonic() - began:.0f} s"
        nodes = cluster.nodes()
        slots = ", ".join(
            f"{name} durable {nodes[name]['replica']['durable']} of {nodes[name]['replica']['applied']}"
            for name in ("replica-0-0", "replica-0-1")
        )
        trims = lambda: cluster.node("acceptor-0-0")["counts"]["trims"]
        before, _, after = trims(), time.sleep(5), trims()
        cluster.kill(FULL)
        began = time.monotonic()
        finished, _ = cluster.outcome("shard", "finish", "--timeout", "20")
        return True, (
            f"an empty volume had not moved after {LIMIT} s ({slots}; {after - before} trims in 5 s); once the "
            f"full replica was killed the move {'finished in' if finished else 'still failed after'} "
            f"{time.monotonic() - began:.0f} s"
        )


main(scenario)
