"""One snapshot file of one replica of three becomes unreadable, as with a bad sector. A new file of
that name would be sound.

A backup then reads the replicas. None may die, and the one with the bad file must serve again after
a restart. Each replica takes a turn, since a backup reads only one. CONTROL=1 garbles the file
instead.
"""

import os
import time

from harness.case import CONTROL, main, need, within
from harness.cluster import SMALL, NodeByNode
from harness.disks import only_file_with, shim

DISK = """
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *to, size_t bytes, off64_t offset) {
    struct stat bad, its;
    if (stat(getenv("FAULT"), &bad) == 0 && fstat(file, &its) == 0
        && its.st_ino == bad.st_ino && its.st_dev == bad.st_dev)
        return errno = EIO, -1;
    return syscall(SYS_pread64, file, to, bytes, offset);
}
"""


def spoil(victim):
    with NodeByNode(*SMALL, journal_floor_kib=64) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/acme")
        cluster.run("create", "/acme/early-file")
        cluster.checkpoint(victim)
        time.sleep(1)
        disk = dict(LD_PRELOAD=shim(DISK), FAULT=cluster.path("fault"))
        cluster.kill(victim)
        cluster.start(victim, env=disk)
        need(cluster.serve(victim), "the replica does not come back")
        time.sleep(2)
        pack = only_file_with(b"early-file", f"{cluster.checkpoints(victim)}/pack-*")
        if CONTROL:
            os.pwrite(os.open(pack, os.O_WRONLY), b"garbled", 60)
        else:
            os.link(pack, disk["FAULT"])
        cluster.attempt("backup", "--to", f"{cluster.root}/backup", seconds=40)
        time.sleep(1)
        has_died = not cluster.is_running(victim)
        for _ in range(3):
            cluster.kill(victim)
            cluster.start(victim, env=disk)
            within(15, lambda: not cluster.is_running(victim) or cluster.serve(victim, seconds=0))
            if cluster.is_running(victim) and cluster.serve(victim, seconds=0):
                return has_died, False, ""
        return has_died, True, cluster.last_words(victim)[-170:]


def scenario():
    died, down, said = zip(*(spoil(f"replica-0-{n}") for n in range(3)))
    return any(died + down), (
        f"a backup killed {sum(died)} of 3 replicas with a bad file, and {sum(down)} of 3 failed three restarts "
        f"in a row. {max(said)}"
    )


main(scenario)
