"""All the snapshots of one replica of three become unreadable, and there are many. New files of those
names would be sound. The replica must be rebuilt and serve within 30 s of its restart.

CONTROL=1 garbles the files instead.
"""

import glob
import os
import time

from harness.case import CONTROL, main, need
from harness.cluster import SMALL, NodeByNode
from harness.disks import shim

VICTIM, LIMIT = "replica-0-0", 30
DISK = """
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *to, size_t bytes, off64_t offset) {
    struct stat its;
    char link[4096];
    if (fstat(file, &its) == 0) {
        snprintf(link, sizeof link, "%s/%lu", getenv("FAULT"), (unsigned long) its.st_ino);
        if (access(link, F_OK) == 0) return errno = EIO, -1;
    }
    return syscall(SYS_pread64, file, to, bytes, offset);
}
"""


def scenario():
    with NodeByNode(*SMALL, journal_floor_kib=64) as cluster:
        cluster.start_all()
        client = cluster.client()
        for volume in range(500):
            client.must("mkdir", path=f"/volume-{volume}")
        cluster.checkpoint(VICTIM)
        cluster.kill(VICTIM)
        packs = glob.glob(f"{cluster.checkpoints(VICTIM)}/pack-*")
        need(len(packs) >= 50, f"the replica has only {len(packs)} files of snapshots")
        os.mkdir(fault := cluster.path("fault"))
        for pack in packs:
            if CONTROL:
                os.pwrite(os.open(pack, os.O_WRONLY), b"garbled", 60)
            else:
                os.link(pack, f"{fault}/{os.stat(pack).st_ino}")
        began = time.monotonic()
        cluster.start(VICTIM, env=dict(LD_PRELOAD=shim(DISK), FAULT=fault))
        serves = cluster.serve(VICTIM, seconds=LIMIT)
        outcome = "served" if serves else "did not serve"
        return not serves, f"with {len(packs)} bad files it {outcome} within {time.monotonic() - began:.0f} s"


main(scenario)
