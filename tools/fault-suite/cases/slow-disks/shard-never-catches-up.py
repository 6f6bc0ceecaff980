"""The acceptors' syncs take 42 ms, and the cluster carries its load. Both replicas of one shard of
two are down for 10 s, and then start again with their disks. They should fetch what they missed
from the acceptors, and serve.

CONTROL=1 does the same with quick syncs.
"""

from harness.case import CONTROL, main
from harness.load import Dedicated, Load, workload_file


def scenario():
    with Dedicated(machine="kv", shards=2, settings={"journal_floor_kib": 32768}) as cluster:
        cluster.start_all()
        path = workload_file(
            cluster, "[keys]\ncount = 2000\nvalue_bytes = 1000\nreads = 0.0\n[clients]\nconnections = 16\n"
        )
        load = Load(cluster, ["--workload", path, "--threads", 1], rate=12_000, seconds=55)
        load.at(0)
        cluster.slow_syncs(cluster.named("acceptor"), 0 if CONTROL else 42)
        load.at(5)
        victims = cluster.named("replica-0")
        cluster.kill(*victims)
        load.at(15)
        for name in victims:
            cluster.start(name)
        load.at(54)
        nodes = cluster.nodes()
        load.at(55)
        cluster.slow_syncs(cluster.named("acceptor"), 0)
        load.finish().show()
    serving = sum(nodes[name]["replica"]["serving"] for name in victims)
    return serving == 0, (
        f"39 s after they started, {serving} of the shard's 2 replicas were serving: {nodes[victims[0]]['waiting']}"
    )


main(scenario)
