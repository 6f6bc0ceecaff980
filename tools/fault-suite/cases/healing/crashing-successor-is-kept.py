"""The healer's first spare has a bad disk, on which the sync of a copy fails after 3 s. `gridlog host` restarts its
node each time.

The zone's other spare must take its place. CONTROL=1 has a sound disk.
"""

import time

from harness.case import CONTROL, main, wait_for, within
from harness.disks import shim
from harness.layouts import in_zone, troubles, zoned
from harness.machines import Machines

BAD_DISK = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_or_fail(long call, int fd) {
    struct stat file;
    if (!access(getenv("BAD"), F_OK) && !fstat(fd, &file) && file.st_size > 256 << 10) {
        sleep(3);
        errno = EIO;
        return -1;
    }
    return syscall(call, fd);
}
int fdatasync(int fd) { return sync_or_fail(SYS_fdatasync, fd); }
int fsync(int fd) { return sync_or_fail(SYS_fsync, fd); }
"""


def scenario():
    settings = {"journal_floor_kib": 256, "trim_slack_s": 1, "memory_limit_mib": 256}
    with Machines("--spares", 2, "--unbatchers", 0, hosts=zoned(3, 3, 3), settings=settings) as cluster:
        old, first = (next(it for it in in_zone(cluster, "z1") if it.startswith(stem)) for stem in ("replica", "spare"))
        sound, bad = cluster.env, dict(LD_PRELOAD=shim(BAD_DISK), BAD=cluster.path("bad"))
        for host in cluster.first:
            cluster.env = sound | bad if host == cluster.host[first] else sound
            cluster.boot(host, "--format")
        wait_for(60, cluster.is_well, "the cluster did not start")
        cluster.run("mkdir", "/v")
        cluster.fill("/v", 50_000)
        cluster.run("healing", "on", "--absence", 10, "--rebuild-after", 15)
        time.sleep(3)
        if not CONTROL:
            open(bad["BAD"], "w").close()
        cluster.halt(cluster.host[old])
        is_replaced = within(70, lambda: (names := cluster.nodes()) and old not in names, pause=1)
        deaths = cluster.said_by(cluster.host[first]).count(f"\n{first} died")
        return (
            not is_replaced,
            f"{old} {'was' if is_replaced else 'was not'} replaced, "
            f"and {first} died {deaths} times: {troubles(cluster)}",
        )


main(scenario)
