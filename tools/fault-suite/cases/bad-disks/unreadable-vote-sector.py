"""One sector of one acceptor's vote log becomes unreadable. A new file of that name would be sound.

The sector is the last of the newest segment, which holds no vote yet. The acceptor is restarted up
to five times, beside two sound peers, and must become a voter again. With CONTROL=1 a sector that
does hold votes is garbled instead.
"""

import glob
import os

from harness.case import CONTROL, main, need, within
from harness.cluster import Hosts
from harness.disks import shim

DISK = """
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
/* As the kernel does, it gives what lies before the bad sector, and fails the read that begins in it. */
ssize_t pread64(int file, void *to, size_t bytes, off_t offset) {
    struct stat bad, its;
    off_t sector = atoll(getenv("BAD_OFFSET"));
    if (stat(getenv("BAD_FILE"), &bad) == 0 && fstat(file, &its) == 0
        && its.st_ino == bad.st_ino && its.st_dev == bad.st_dev) {
        if (offset >= sector && offset < sector + 4096) return errno = EIO, -1;
        if (offset < sector && offset + bytes > sector) bytes = sector - offset;
    }
    return syscall(SYS_pread64, file, to, bytes, offset);
}
"""


def scenario():
    with Hosts() as cluster:
        cluster.start_all()
        need(cluster.once("mkdir", path="/v")["ok"], "no first write")
        victim = cluster.named("acceptor")[0]
        cluster.kill(victim)
        segment = max(need(glob.glob(f"{cluster.folders[victim]}/votes/segment-*"), "cannot find the vote log"))
        disk = dict(
            LD_PRELOAD=shim(DISK), BAD_FILE=f"{cluster.root}/bad", BAD_OFFSET=str(os.path.getsize(segment) - 4096)
        )
        if CONTROL:
            with open(segment, "r+b") as file:
                os.pwrite(file.fileno(), b"garbled!" * 64, 512)
        else:
            os.link(segment, disk["BAD_FILE"])
        for attempt in range(5):
            process = cluster.start(victim, env=disk)
            within(15, lambda: process.poll() is not None or cluster.is_voter(victim))
            if process.poll() is None and cluster.is_voter(victim):
                return False, f"the acceptor was a voter again after {attempt + 1} start(s)"
            cluster.kill(victim)
        return True, "the acceptor failed 5 starts in a row: " + cluster.last_words(victim)[:130]


main(scenario)
