"""While the log cannot be trimmed, an acceptor must stay within the 128 MiB that docs/memory.md
gives it.

One replica of two is down. Small writes that are hardly batched fill about 5,000 slots a second,
or about 1,000 on a busy machine, where batches grow.
The run ends when the acceptor passes its bound, refuses further writes, or has seen enough slots.
With CONTROL=1 both replicas stay up.
"""

import time

from harness.case import CONTROL, exceeds, main, need, wait_for
from harness.cluster import Hosts
from harness.load import workload_file
from harness.programs import resident_mib

BOUND_MIB, ENOUGH_SLOTS, SECONDS = 128, 650_000, 540
WORKLOAD = """
[keys]
count = 1000
skew = 0.0
value_bytes = 16
reads = 0.0
[clients]
connections = 8
in_flight = 64
requests_per_packet = 1
timeout_ms = 5000
"""


def scenario():
    layout = "--machine kv --proxies 4 --batchers 4 --replicas 2".split()
    with Hosts(*layout, hosts=["127.0.1.1"], settings=dict(messages_per_second=1_000_000)) as cluster:
        cluster.small_disk(f"{cluster.dir}/127.0.1.1", 4000)
        cluster.start_all()
        if not CONTROL:
            cluster.kill("replica-0-1")
        cluster.spawn(
            "bench", "--workload", workload_file(cluster, WORKLOAD), "--rate", "12000", "--seconds", str(SECONDS)
        )
        end = time.monotonic() + SECONDS
        while True:
            time.sleep(3)
            mib = need(resident_mib(cluster.running["acceptor-0-0"].pid), "the acceptor died")
            acceptor = wait_for(30, lambda: cluster.part("acceptor-0-0", "acceptor"), "the acceptor gives no status")
            has_failed = cluster.attempt("kv", "--timeout", "5", "put", "key", "value").returncode != 0
            is_refusing = has_failed and "disk is full" in str(cluster.node("acceptor-0-0").get("waiting"))
            if mib > BOUND_MIB or is_refusing or acceptor["watermark"] > ENOUGH_SLOTS:
                return exceeds(mib, BOUND_MIB), (
                    f"with {acceptor['votes']} untrimmed votes an acceptor is resident in {mib} MiB, and writes "
                    f"are {'refused' if is_refusing else 'still accepted'}"
                )
            need(time.monotonic() < end, "this machine fills slots too slowly")


main(scenario)
