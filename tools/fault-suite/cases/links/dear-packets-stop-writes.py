"""The proxy leaders and the acceptors run on machines whose packets are dear, and 48 sidecars write through them.

From a second into the load, each of their sends and reads takes 2 ms, as on a starved machine whose one core also runs
its network's tunnel. They sleep for that time, since each stands for a core of its own. Syncs take 20 ms. From 5 s on,
95% of the load must be answered. The control's packets cost nothing more.
"""

import os
import time
from pathlib import Path

from harness.case import CONTROL, main, percent_below
from harness.cluster import Hosts
from harness.disks import SlowSyncs, shim
from harness.load import Load, loaded

DEAR_PACKETS = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long now_us(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000L + t.tv_nsec / 1000;
}
static ssize_t pay(ssize_t result) {
    static __thread long owed_us;
    static int is_dear;
    is_dear = is_dear || access(getenv("DEAR_FILE"), F_OK) == 0;
    if (is_dear && result > 0 && (owed_us += COST) >= 500) {
        long began = now_us();
        usleep(owed_us);
        owed_us -= now_us() - began;
    }
    return result;
}
ssize_t send(int fd, const void *b, size_t n, int flags) { return pay(syscall(SYS_sendto, fd, b, n, flags, 0L, 0L)); }
ssize_t recv(int fd, void *b, size_t n, int flags) { return pay(syscall(SYS_recvfrom, fd, b, n, flags, 0L, 0L)); }
ssize_t sendmsg(int fd, const struct msghdr *m, int flags) { return pay(syscall(SYS_sendmsg, fd, m, flags)); }
""".replace("COST", os.environ.get("COST", "2000"))
WORKLOAD = "[clients]\nconnections = 192\n[mix]\nset_attr = 50\nstat = 50\n"
SIDECARS, SHARDS, RATE, SECONDS = 48, int(os.environ.get("SHARDS", "6")), int(os.environ.get("RATE", "8000")), 15


def scenario():
    counts = {"batcher": 1, "leader": 2, "proxy": 3, "acceptor": 3, "replica": 3 * SHARDS, "sidecar": SIDECARS}
    roles = [role for role, count in counts.items() for _ in range(count)]
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(roles, 1)]
    layout = f"--shards {SHARDS} --lanes 1 --batchers 1 --unbatchers 0 --proxies 3 --grid 3x1".split()
    library, syncs = shim(DEAR_PACKETS), SlowSyncs(20)
    env = syncs.env | {"LD_PRELOAD": f"{library} {syncs.env['LD_PRELOAD']}", "DEAR_FILE": f"{library}.on"}
    with Hosts(*layout, hosts=hosts, settings={"memory_limit_mib": 1024}, in_memory=True) as cluster:
        cluster.start_all(env=lambda name: env if name.startswith(("proxy", "acceptor")) else None)
        load = Load(cluster, loaded(cluster, WORKLOAD, volumes=100), RATE, SECONDS, start=int(time.time()) + 10)
        load.at(1)
        if not CONTROL:
            Path(env["DEAR_FILE"]).touch()
        load.finish().show()
        answered = load.answered(5, SECONDS)
        return percent_below(answered, 95), (
            f"{answered}% of the load was answered, with {load.total('writes', 5, SECONDS) // (SECONDS - 5)} writes "
            f"a second and a mean of {load.mean_ms(5, SECONDS)} ms"
        )


main(scenario)
