"""A volume is moved to a shard whose disks are too small for it, and the move is cancelled, as
docs/sharding.md says to do.

The shard must then save its slots again, so that the log is trimmed. The disks have room for the
newcomer's snapshot, but then not for a second copy of the shard's own. CONTROL=1 makes them too
small even for the newcomer's.
"""

import time

from harness.case import CONTROL, main, need, wait_for, within
from harness.cluster import SMALL, NodeByNode
from harness.disks import file_sizes

SOURCE, DESTINATIONS = "replica-0-0", ["replica-1-0", "replica-1-1"]


def scenario():
    with NodeByNode(*SMALL, "--shards", "2", "--replicas", "2", trim_slack_s=1) as cluster:
        cluster.start_all()
        cluster.run("split", "--pause")
        for volume, files in ("/resident", 100_000), ("/newcomer", 400_000):
            cluster.run("mkdir", volume)
            cluster.put(volume, 0)
            cluster.fill(volume, files, prefix="n" * 220)
        cluster.run("volume", "move", "resident", "1")
        largest_mib = lambda name: max(file_sizes(f"{cluster.checkpoints(name)}/image-*"), default=0) >> 20
        wait_for(30, lambda: largest_mib(SOURCE) > 80, "the source wrote no snapshot")
        resident, newcomer = largest_mib(DESTINATIONS[0]), largest_mib(SOURCE)
        cluster.kill(*DESTINATIONS)
        for name in DESTINATIONS:
            cluster.small_disk(cluster.folders[name], resident + newcomer + (-3 if CONTROL else resident // 2))
        cluster.start(*DESTINATIONS)
        need(cluster.serve(*DESTINATIONS), "the replicas do not come back")

        def saves_slots(seconds):
            cluster.run("create", f"/resident/{time.monotonic_ns()}")
            slots = lambda field: [cluster.node(name).get("replica", {}).get(field, 0) for name in DESTINATIONS]
            applied = max(slots("applied"))
            return within(seconds, lambda: min(slots("durable")) >= applied)

        need(saves_slots(10), "the disks are too small even before the move")
        moved, _ = cluster.outcome("volume", "move", "newcomer", "1", "--timeout", "15")
        cluster.attempt(*(["volume", "move", "newcomer", "0", "--timeout", "20"] if moved else ["shard", "cancel"]))
        need(cluster.shard_of("/newcomer") == 0 or moved, "the move was not cancelled")
        if saves_slots(25):
            return False, "once the volume had left, the shard saved its slots again"
        cluster.kill(*DESTINATIONS)
        cluster.start(*DESTINATIONS)
        need(cluster.serve(*DESTINATIONS), "the replicas do not come back")
        restarted = saves_slots(20)
        return True, (
            "25 s after the cancel the shard saves nothing, and a restart "
            f"{'mends that' if restarted else 'does not help'}; its largest snapshot has "
            f"{largest_mib(DESTINATIONS[0])} MiB, its own volume {resident}; it says "
            f"{cluster.node(DESTINATIONS[0])['waiting']}"
        )


main(scenario)
