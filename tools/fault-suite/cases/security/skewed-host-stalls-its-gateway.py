"""A frontend's host has a sidecar and a gateway, and its wall clock is two minutes ahead of the servers'.

"A gateway or an administrator uses a sidecar only while its host's clock is within about 40 s of the servers'"
(docs/sidecars.md), so the other batchers must serve the gateway. After 10 s in which it may find that out, a caller
writes for 25 s, and may wait over 1.5 s at most once. SKEW_S gives another offset. With CONTROL=1 the clock is right.
"""

import os
import time

from harness.case import CONTROL, main, need, now, shell
from harness.cluster import SMALL, NodeByNode
from harness.languages import gridlog
from harness.tenants import tenant

SKEW_S = 0 if CONTROL else int(os.environ.get("SKEW_S", 120))
CLOCK = """#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    int result = syscall(SYS_clock_gettime, id, t);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) t->tv_sec += SKEW_S;
    return result;
}
"""


def scenario():
    with NodeByNode(*SMALL, *"--tls --lanes 1 --replicas 2 --sidecars 1".split(), in_memory=True) as cluster:
        library = cluster.path("clock.so")
        shell("cc", "-shared", "-fPIC", f"-DSKEW_S={SKEW_S}", "-o", library, "-xc", "-", input=CLOCK)
        frontend, certs = {"LD_PRELOAD": library}, f"{cluster.dir}/certs"
        cluster.start(*(name for name in cluster.members if name != "sidecar-0"))
        need(cluster.serve(*cluster.named("replica")), "the replicas do not serve")
        tenant(cluster, "shop"), cluster.run("certs", "gateway")
        cluster.start("sidecar-0", env=frontend)
        cluster.wait_until_up("sidecar-0")
        files = gridlog.Client(
            [cluster.gateway(env=frontend)[0]], tls=gridlog.Tls(f"{certs}/ca.pem", f"{certs}/shop.pem")
        )

        files.create("/shop/file")

        def waits(seconds):
            end = now() + seconds
            while (began := now()) < end:
                files.set_attr("/shop/file", size=1)
                yield now() - began
                time.sleep(0.05)

        list(waits(10))
        long = [round(it, 1) for it in waits(25) if it > 1.5]
        return len(long) > 1, f"in 25 s, writes stalled for {long} s; health has {cluster.health()}"


main(scenario)
