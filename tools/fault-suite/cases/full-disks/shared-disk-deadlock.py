"""Each host has one disk for its acceptor and its replica, as `gridlog host` and `gridlog up`
arrange.

Two replicas are down while 120 MB of keys are written and overwritten, so the log cannot be trimmed
and fills the disks of 600 MiB. Writes are then refused, as documented. The load ends, the replicas
return, and writes must resume. With CONTROL=1 the replicas stay up, and the same disks take the
same load.
"""

import time

from harness.case import CONTROL, main, need, within
from harness.cluster import THREE_HOSTS, Hosts
from harness.disks import used_mib
from harness.load import workload_file

WORKLOAD = """
[keys]
count = 120_000
skew = 0.0
value_bytes = 1000
reads = 0.0
[clients]
connections = 8
in_flight = 256
requests_per_packet = 16
timeout_ms = 5000
"""


def scenario():
    with Hosts("--machine", "kv") as cluster:
        for host in THREE_HOSTS:
            cluster.small_disk(f"{cluster.dir}/{host}", 600)
        cluster.start_all()
        away = [] if CONTROL else ["replica-0-1", "replica-0-2"]
        cluster.kill(*away)
        load = cluster.spawn(
            "bench", "--workload", workload_file(cluster, WORKLOAD), "--rate", "30000", "--seconds", "40"
        )
        within(60, lambda: load.poll() is not None or len(cluster.full_acceptors()) >= 2)
        time.sleep(3)
        state_bytes = cluster.part("replica-0-0", "replica").get("state_bytes", 0)
        # The log stops early by design, and sooner still if its slots are small, since each is padded.
        need(state_bytes > (90e6 if len(cluster.full_acceptors()) >= 2 else 100e6), "too little was written")
        load.kill()
        cluster.start(*away)
        began = time.monotonic()
        resumed = within(75, lambda: cluster.attempt("kv", "put", "key", "value", seconds=5).returncode == 0)
        cluster.show()
        durable = [cluster.part(name, "replica").get("durable") for name in cluster.named("replica")]
        sizes = [used_mib(cluster.folders[name]) for name in ("acceptor-0-1", "replica-0-1")]
        return not resumed, (
            f"{time.monotonic() - began:.0f} s after every node was back, writes "
            f"{'work' if resumed else 'are still refused'}; the replicas are durable at slots {durable}; on one "
            f"host the votes take {sizes[0]} MiB and the replica {sizes[1]}, for {state_bytes // 10**6} MB"
        )


main(scenario)
