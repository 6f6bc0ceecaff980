"""The log fills the acceptors' disks, and then the power fails. The cluster must come back by
itself.

1. One shard of two is down, so the log is not trimmed, and it fills the acceptors' own disks of 320
   MiB.
2. The power fails: the acceptors die half a second apart, and then everything else.
3. Every node starts again, that shard's too. Trimming can now make room, so writes must resume.

With CONTROL=1 the power does not fail.
"""

import time

from harness.case import CONTROL, main, wait_for, within
from harness.cluster import Hosts
from harness.load import workload_file

WORKLOAD = """
[keys]
count = 100
skew = 0.0
value_bytes = 60_000
reads = 0.0
[clients]
connections = 8
in_flight = 256
requests_per_packet = 16
timeout_ms = 5000
"""


def scenario():
    with Hosts("--machine", "kv", "--shards", "2") as cluster:
        acceptors = cluster.named("acceptor")
        for name in acceptors:
            cluster.small_disk(cluster.folders[name], 320)
        cluster.start_all()
        cluster.run("kv", "put", "key", "value")
        load = cluster.spawn(
            "bench", "--workload", workload_file(cluster, WORKLOAD), "--rate", "1000", "--seconds", "60"
        )
        time.sleep(2)
        cluster.kill("replica-1-0", "replica-1-1", "replica-1-2")
        wait_for(60, lambda: len(cluster.full_acceptors()) >= 2, "the disks did not fill")
        time.sleep(1)
        load.kill()
        if not CONTROL:
            for name in acceptors:
                cluster.kill(name)
                time.sleep(0.5)
            cluster.kill(*cluster.running)
        for name in cluster.members:
            if name not in cluster.running:
                cluster.start(name)
        began = time.monotonic()
        resumed = within(60, lambda: cluster.attempt("kv", "--timeout", "3", "put", "key", "value").returncode == 0)
        can_read = cluster.attempt("kv", "--timeout", "3", "get", "key").returncode == 0
        cluster.show()
        standings = [cluster.part(name, "acceptor").get("standing") for name in acceptors]
        return not (resumed and can_read), (
            f"{time.monotonic() - began:.0f} s after every node was back, writes "
            f"{'work' if resumed else 'are refused'} and reads {'work' if can_read else 'are refused'}; the "
            f"acceptors stand as {standings}"
        )


main(scenario)
