"""A leader that cannot reach the replicas must not let the log fill the acceptors' disks.

The leader loses its links to the replicas, and nothing else is wrong: the standby reaches
everybody. Each acceptor has a disk of 400 MiB, so that the outcome shows in a minute.

CONTROL=1 makes no cut.
"""

from harness.case import CONTROL, main, percent_below
from harness.load import Dedicated, Load, workload_file
from harness.network import cut, heal


def scenario():
    with Dedicated(machine="kv", settings={"journal_floor_kib": 32768}) as cluster:
        for name in cluster.named("acceptor"):
            cluster.small_disk(cluster.folders[name], 400)
        cluster.start_all()
        path = workload_file(
            cluster, "[keys]\ncount = 2000\nvalue_bytes = 1000\nreads = 0.0\n[clients]\nconnections = 16\n"
        )
        load = Load(cluster, ["--workload", path, "--threads", 1], rate=15_000, seconds=50)
        load.at(2)
        if not CONTROL:
            cut(cluster, [cluster.leader()], cluster.named("replica"))
        load.at(49)
        full = sum(
            "disk is full" in str(node["waiting"])
            for name, node in cluster.nodes().items()
            if name.startswith("acceptor")
        )
        load.at(50)
        heal()
        answered = load.finish().show().answered(38, 50)
    return percent_below(answered, 80), (
        f"from 36 to 48 s after the cut, {answered}% of the writes were answered, and {full} of 3 acceptors' "
        "disks were full"
    )


main(scenario)
