"""The proxy leaders and the acceptors run on machines whose packets are dear, and 48 sidecars write through them.

Each of their sends and reads takes 100 µs, as on a small machine whose one core also runs its network's tunnel. So they
can handle only half of the default `messages_per_second`. They sleep for that time, since each stands for a core of its
own. From 5 s on, 95% of the load must be answered. The control's packets cost nothing more.
"""

import os

from harness.case import CONTROL, main
from harness.cluster import Hosts
from harness.disks import shim
from harness.load import Load, loaded

DEAR_PACKETS = r"""
#include <errno.h>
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
    if (result > 0 && (owed_us += COST) >= 500) {
        long began = now_us();
        usleep(owed_us);
        owed_us -= now_us() - began;
    }
    return result;
}
ssize_t send(int fd, const void *b, size_t n, int flags) { return pay(syscall(SYS_sendto, fd, b, n, flags, 0L, 0L)); }
ssize_t recv(int fd, void *b, size_t n, int flags) { return pay(syscall(SYS_recvfrom, fd, b, n, flags, 0L, 0L)); }
ssize_t sendmsg(int fd, const struct msghdr *m, int flags) { return pay(syscall(SYS_sendmsg, fd, m, flags)); }
""".replace("COST", os.environ.get("COST", "100"))
WORKLOAD = "[clients]\nconnections = 192\n[mix]\nset_attr = 50\nstat = 50\n"
SIDECARS, SHARDS, RATE, SECONDS = 48, int(os.environ.get("SHARDS", "4")), int(os.environ.get("RATE", "20000")), 15


def scenario():
    counts = {"batcher": 1, "leader": 2, "proxy": 3, "acceptor": 3, "replica": 3 * SHARDS, "sidecar": SIDECARS}
    roles = [role for role, count in counts.items() for _ in range(count)]
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(roles, 1)]
    layout = f"--shards {SHARDS} --lanes 1 --batchers 1 --unbatchers 0 --proxies 3 --grid 3x1".split()
    env = None if CONTROL else {"LD_PRELOAD": shim(DEAR_PACKETS)}
    with Hosts(*layout, hosts=hosts, settings={"memory_limit_mib": 1024}, in_memory=True) as cluster:
        cluster.start_all(env=lambda name: env if name.startswith(("proxy", "acceptor")) else None)
        load = Load(cluster, loaded(cluster, WORKLOAD, volumes=100), RATE, SECONDS).finish().show()
        answered = load.answered(5, SECONDS)
        return answered < 95, (
            f"{answered}% of the load was answered, with {load.total('writes', 5, SECONDS) // (SECONDS - 5)} writes "
            f"a second and a mean of {load.mean_ms(5, SECONDS)} ms"
        )


main(scenario)
