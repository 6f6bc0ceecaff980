"""The log fills the disks of two acceptors while large writes flow. Writes stop, and reads must go
on.

Two replicas are down, so that the log is not trimmed. The two small disks take 20 ms to sync,
through a preloaded library. The reads are judged after the load has ended. With CONTROL=1 there is
one proxy leader instead of six, so that less is being voted on when the disks fill.
"""

import time

from harness.case import CONTROL, main, wait_for
from harness.cluster import Hosts
from harness.disks import shim
from harness.load import workload_file

PROXIES, ATTEMPTS = (1, 1) if CONTROL else (6, 4)
WORKLOAD = """
[keys]
count = 100
skew = 0.0
value_bytes = 60_000
reads = 0.0
[clients]
connections = 16
in_flight = 64
requests_per_packet = 4
timeout_ms = 5000
"""
SHIM = r"""
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(20000); return syscall(SYS_fdatasync, fd); }
"""


def attempt():
    with Hosts("--machine", "kv", "--proxies", PROXIES, "--batchers", PROXIES) as cluster:
        small = cluster.named("acceptor")[:2]
        for name in small:
            cluster.small_disk(cluster.folders[name], 320)
        slow = dict(LD_PRELOAD=shim(SHIM))
        cluster.start_all(lambda name: slow if name in small else None)
        cluster.run("kv", "put", "key", "value")
        cluster.kill("replica-0-1", "replica-0-2")
        load = cluster.spawn(
            "bench", "--workload", workload_file(cluster, WORKLOAD), "--rate", "1500", "--seconds", "30"
        )
        wait_for(30, lambda: len(cluster.full_acceptors()) >= 2, "the disks did not fill")
        time.sleep(2)
        load.kill()
        time.sleep(8)
        answered = sum(cluster.attempt("kv", "--timeout", "2", "get", "key").returncode == 0 for _ in range(5))
        cluster.show()
        return answered < 5, (
            f"10 s after two acceptors' disks had filled, and with no load, {answered} of 5 reads were answered"
        )


def scenario():
    for number in range(1, ATTEMPTS + 1):
        shows, line = attempt()
        if shows:
            break
    return shows, f"{line}, in trial {number} of {ATTEMPTS}, all of which must pass"


main(scenario)
