"""Faults of disks and of memory."""

import contextlib
import errno
import glob
import os
import re
import subprocess
import tempfile
from pathlib import Path

from .case import need, shell, wait_for
from .programs import site
from .wire import xxh3

SLOW_SYNCS = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int after_a_wait(long call, int fd) {
    char text[16] = {0};
    int file = open(getenv("SYNC_MS_FILE"), O_RDONLY);
    if (file >= 0) { if (read(file, text, 15) > 0) usleep(atoi(text) * 1000); close(file); }
    return syscall(call, fd);
}
int fdatasync(int fd) { return after_a_wait(SYS_fdatasync, fd); }
int fsync(int fd) { return after_a_wait(SYS_fsync, fd); }
"""


def shim(source):
    """Compiles C into a library for LD_PRELOAD, and returns its path."""
    library = f"{tempfile.mkdtemp(dir=site.root)}/shim.so"
    shell("cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-O1", "-xc", "-o", library, "-", "-ldl", input=source)
    return library


class SlowSyncs:
    """Adds a delay, which the case can change, to every sync of the nodes that start with `env`."""

    def __init__(self, milliseconds=0):
        library = shim(SLOW_SYNCS)
        self.env = dict(LD_PRELOAD=library, SYNC_MS_FILE=f"{library}.ms")
        self.take(milliseconds)

    def take(self, milliseconds):
        with open(self.env["SYNC_MS_FILE"], "w") as file:
            file.write(str(milliseconds))


def own_disk(cluster, name, mib):
    """Gives a node that has no folder yet an ext4 file system of its own."""
    folder = cluster.folders[name]
    os.makedirs(folder)
    with open(image := f"{folder}.img", "w") as file:
        file.truncate(mib << 20)
    shell("mkfs.ext4", "-q", image)
    cluster.mount(folder, "-o", "loop", image)
    os.rmdir(f"{folder}/lost+found")


@contextlib.contextmanager
def hung_disks(cluster, *names):
    """Makes every write to these nodes' disks wait. Each must have its `own_disk`."""
    folders = [cluster.folders[name] for name in names]
    need(all(folder in cluster.mounts for folder in folders), "only a node's own disk may hang")
    try:
        for folder in folders:
            shell("fsfreeze", "--freeze", folder)
        yield
    finally:
        for folder in folders:
            subprocess.run(["fsfreeze", "--unfreeze", folder])


def of_each_file(pattern, look):
    """What `look` gives for each of these files, by its path. A running node may delete some meanwhile."""
    found = {}
    for path in glob.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            found[path] = look(Path(path))
    return found


def file_sizes(pattern):
    return list(of_each_file(pattern, os.path.getsize).values())


def files_with(text, pattern):
    return [path for path, data in of_each_file(pattern, Path.read_bytes).items() if text in data]


def only_file_with(text, pattern):
    """Waits until the files that a checkpoint has replaced are deleted."""
    return wait_for(30, lambda: len(found := files_with(text, pattern)) == 1 and found[0], f"not one file has {text}")


def used_mib(folder):
    """`du` fails if a file is deleted under it, but still gives its sum."""
    return int(subprocess.run(["du", "-sm", folder], text=True, capture_output=True).stdout.split()[0])


def flip_a_bit_of_a_snapshot(cluster, name):
    """Damages the largest file of snapshots of a stopped replica."""
    largest = max(glob.glob(f"{cluster.checkpoints(name)}/pack-*"), key=os.path.getsize)
    with open(largest, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 1000)[0] ^ 1]), 1000)


def spoil_memory(cluster, name, old, new):
    """Changes some bytes in a running node's memory, as a bad memory chip would."""
    pid, count = cluster.running[name].pid, 0
    maps = open(f"/proc/{pid}/smaps").read()
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for span, size in re.findall(r"^(\w+-\w+) rw-p.*\n(?:.*\n)*?Rss: +(\d+)", maps, re.M):
            start, end = (int(edge, 16) for edge in span.split("-"))
            for at in range(start, end if int(size) else start, 1 << 24):
                block = os.pread(memory.fileno(), min(end - at, (1 << 24) + len(old)), at)
                for match in re.finditer(re.escape(old), block):
                    count += os.pwrite(memory.fileno(), new, at + match.start()) > 0
    need(count, "the bytes to spoil are not in the node's memory")


def journal_frames(path, data):
    """Gives the offset, the length and the salt of each slot's frame in a journal segment."""
    number = lambda at, size: int.from_bytes(data[at : at + size], "little")
    need(data[16:24] == b"gljournl" and number(24, 4) == 3, "the journal has another format")
    slot, at = int(os.path.basename(path).split("-")[1]), 36 + 16 + number(36, 4)
    while True:
        length, salt = number(at, 4), number(28, 8) ^ slot ^ at * 0x9E3779B97F4A7C15 % 2**64
        if number(at + 8, 8) != xxh3(data[at + 16 : at + 16 + length], salt):
            return
        if length:
            yield at, length, salt
            slot, at = slot + 1, at + 16 + length
        else:  # An empty frame closes a save, and the next begins on a new page.
            at = (at + 16 + 4095) // 4096 * 4096


def diverge(cluster, name, old, new):
    """Makes a replica differ, as if a command had gone bad in memory before it was journaled."""
    folder, count = cluster.checkpoints(name), 0
    wait_for(30, lambda: files_with(old, f"{folder}/journal-*"), "the command is never saved")
    cluster.kill(name)
    for path in glob.glob(f"{folder}/journal-*"):
        data = bytearray(open(path, "rb").read())
        for at, length, salt in journal_frames(path, bytes(data)) if old in data else []:
            if old in (payload := data[at + 16 : at + 16 + length]):
                payload, count = payload.replace(old, new), count + 1
                data[at + 8 : at + 16 + length] = xxh3(payload, salt).to_bytes(8, "little") + payload
        open(path, "wb").write(data)
    need(count, "the command is not in the journal")
    for path in glob.glob(f"{folder}/state-hash"):
        os.remove(path)
    cluster.start(name)


class Pool:
    """Thin-provisioned disks: ext4 on loop devices whose sparse files share one small pool.

    While the pool is full, the kernel cannot write a block that the pool does not hold yet, and
    reports that from fdatasync. The errors and the page cache are the kernel's own.
    """

    def __init__(self, cluster, mib):
        self.cluster, self.path, self.disks, self.data_blocks = (cluster, f"{cluster.root}/pool", {}, {})
        cluster.small_disk(self.path, mib)

    def add_disk(self, folder, mib=512):
        """The file system's own blocks are in the pool from the start, so only data can fail."""
        image = self.disks[folder] = f"{self.path}/disk-{len(self.disks)}"
        with open(image, "w") as file:
            file.truncate(mib << 20)
        shell(
            "mkfs.ext4",
            "-q",
            "-b",
            "4096",
            "-N",
            "2048",
            "-J",
            "size=8",
            "-E",
            "nodiscard,lazy_itable_init=0,lazy_journal_init=0",
            image,
        )
        free = re.findall(r"^  Free blocks: (.+)$", shell("dumpe2fs", image), flags=re.M)
        runs = [[int(it) for it in run.split("-")] for line in free for run in line.split(", ")]
        self.data_blocks[image] = runs
        with open(image, "r+b") as file:
            used = 0
            for run in runs + [[mib << 8]]:
                if run[0] > used:
                    os.posix_fallocate(file.fileno(), used << 12, (run[0] - used) << 12)
                used = run[-1] + 1
        self.cluster.mount(folder, "-o", "loop", image)

    def reclaim_zeros(self):
        """Gives the pool back the blocks of files that hold only zeros, as many thin stores do."""
        for folder, image in self.disks.items():
            shell("fsfreeze", "--freeze", folder)
            try:
                for run in self.data_blocks[image]:
                    shell(
                        "fallocate",
                        "--dig-holes",
                        "-o",
                        str(run[0] << 12),
                        "-l",
                        str((run[-1] + 1 - run[0]) << 12),
                        image,
                    )
            finally:
                shell("fsfreeze", "--unfreeze", folder)

    def fill(self):
        with open(f"{self.path}/ballast", "wb", buffering=0) as file:
            try:
                for _ in range(4096):
                    file.write(bytes(1 << 20))
            except OSError as error:
                need(error.errno == errno.ENOSPC, f"cannot fill the pool: {error}")

    def make_room(self):
        os.remove(f"{self.path}/ballast")

    def reboot(self):
        """As in a clean reboot, all that is dirty is written and the page cache is emptied."""
        for folder, image in self.disks.items():
            shell("umount", folder)
            shell("mount", "-o", "loop", image, folder)
