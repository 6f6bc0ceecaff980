"""Under an honest load of long paths, a proxy leader and an acceptor must each stay within 128 MiB
through a stall.

First one replica of each of four shards and one acceptor stall for 4 s, as a zone might. Then
another acceptor's disk stalls for 5 s. CONTROL=1 stalls nothing.
"""

import signal
import time

from harness.case import CONTROL, exceeds, main, need, say, wait_for
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.disks import hung_disks, own_disk
from harness.load import bench
from harness.programs import peak_mib

BOUND_MIB = 128
LOAD = """[namespace]
files = 20000
volumes = 64
volume_skew = 0.0
name_bytes = [200, 250]
[mix]
set_attr = 100.0
[popularity]
volumes = 0.0
[clients]
connections = 16
"""


def scenario():
    layout = "--shards 4 --lanes 1 --proxies 1 --unbatchers 0".split()
    settings = dict(trim_slack_s=1, journal_floor_kib=4096)
    with Hosts(*layout, hosts=A_HOST_FOR_EACH_NODE, settings=settings, in_memory=True) as cluster:
        own_disk(cluster, "acceptor-0-1", 1500)
        cluster.start_all(ready=cluster.is_whole)
        bench(cluster, LOAD, "--rate", 45_000, "--seconds", 40, "--threads", 1)
        peaks = lambda: [
            need(peak_mib(cluster.running[name].pid), f"{name} died") for name in ("proxy-0", "acceptor-0-1")
        ]
        written = lambda: sum(node["counts"]["writes_admitted"] for node in cluster.status()["nodes"])

        def rate_if_high():
            first = written()
            time.sleep(2)
            say(rate := (written() - first) // 2, "writes a second")
            return rate > 30_000 and rate

        time.sleep(4)
        rate, before = wait_for(10, rate_if_high, "the machine does not carry 30,000 writes a second"), peaks()
        zone = [] if CONTROL else [f"replica-{shard}-0" for shard in range(4)] + ["acceptor-0-0"]
        cluster.send_signal(signal.SIGSTOP, *zone)
        time.sleep(4)
        cluster.send_signal(signal.SIGCONT, *zone)
        time.sleep(3)
        with hung_disks(cluster, *[] if CONTROL else ["acceptor-0-1"]):
            time.sleep(5)
        time.sleep(2)
        after = peaks()
        return exceeds(max(after), BOUND_MIB), (
            f"at {rate} writes a second the proxy leader went from {before[0]} to {after[0]} MiB, and the "
            f"acceptor from {before[1]} to {after[1]} MiB (bound {BOUND_MIB})"
        )


main(scenario)
