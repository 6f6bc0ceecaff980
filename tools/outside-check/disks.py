"""File systems of a node's own. They need root, and a mount namespace that ends with the check."""

import contextlib
import fcntl
import os
import re
import shutil
import struct
import subprocess
from pathlib import Path

DISK_BYTES = 4 << 30
SECTOR = 4096
LOOP_SET_STATUS64, LOOP_GET_STATUS64, LOOP_STATUS_BYTES, SIZE_LIMIT_OFFSET = 0x4C04, 0x4C05, 232, 32
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
# The file system's journal, inodes and bitmaps come first, so that the rest of the device can fail without them.
EXT4_LAYOUT = ("-b 4096 -m 0 -N 8192 -J size=32 -O sparse_super2,^resize_inode "
               "-E packed_meta_blocks=1,num_backup_sb=0,lazy_itable_init=0,lazy_journal_init=0").split()


def output(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


class MemoryDisk:
    """A tmpfs, which can be filled."""

    def __init__(self, path):
        self.path = path
        output("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", path.name, path)

    def flush(self):
        pass

    def resize(self, size):
        return subprocess.run(["mount", "-o", f"remount,size={size}", self.path], capture_output=True).returncode == 0

    def fill(self):
        """Shrinks the disk to what is on it. That fails if it has grown meanwhile."""
        while not self.resize(shutil.disk_usage(self.path).used):
            pass

    def make_room(self):
        self.resize(DISK_BYTES)


class Ext4Disk:
    """An ext4 on a loop device in memory. Its errors, its page cache and its losses in a power cut are the kernel's own."""

    def __init__(self, path):
        self.path, pool = path, path.with_name(f"{path.name}.device")
        self.image, self.mount_point = pool / "image", pool / "mounted"
        pool.mkdir()
        self.pool = MemoryDisk(pool)
        self.mount_point.mkdir()
        with open(self.image, "w") as image:
            image.truncate(DISK_BYTES)
        output("mkfs.ext4", "-q", *EXT4_LAYOUT, self.image)
        first_free = int(re.search(r"^  Free blocks: (\d+)", output("dumpe2fs", self.image), re.M)[1])
        self.data_offset = first_free * SECTOR
        with open(self.image, "r+b") as image:
            os.posix_fallocate(image.fileno(), 0, self.data_offset)
        self.mount()

    def mount(self):
        """The node gets one folder of the disk, so that the ballast which fills it is out of its sight."""
        output("mount", "-o", "loop", self.image, self.mount_point)
        self.device = output("findmnt", "-no", "SOURCE", self.mount_point).strip()
        (self.mount_point / "data").mkdir(exist_ok=True)
        output("mount", "--bind", self.mount_point / "data", self.path)

    def flush(self):
        """The status is ignored, since it reports again any earlier sync that failed."""
        subprocess.run(["sync", "--file-system", self.mount_point], capture_output=True)

    def fill(self):
        """The ballast keeps all the blocks that it got before the disk ran out."""
        with open(self.mount_point / "ballast", "w") as ballast, contextlib.suppress(OSError):
            os.posix_fallocate(ballast.fileno(), 0, DISK_BYTES)
        self.flush()

    def make_room(self):
        """The deletion is synced, or a power cut in the next few seconds would bring the ballast back."""
        (self.mount_point / "ballast").unlink()
        folder = os.open(self.mount_point, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)

    def end_device_at(self, offset):
        status = bytearray(LOOP_STATUS_BYTES)
        with open(self.device, "rb") as device:
            fcntl.ioctl(device, LOOP_GET_STATUS64, status)
            struct.pack_into("Q", status, SIZE_LIMIT_OFFSET, offset)
            fcntl.ioctl(device, LOOP_SET_STATUS64, status)

    def fail_all_blocks(self):
        """No file or directory can be written. A sync then fails once, and Linux keeps its pages as if they were stored."""
        self.flush()
        self.end_device_at(self.data_offset)

    def fail_new_blocks(self):
        """The same for blocks that are not in use yet, as on a thin volume whose pool is full.

        This is for replicas, whose files grow and shrink. Shortening a file beyond the end of its device harms an ext4."""
        self.flush()
        output("fstrim", self.mount_point)
        self.pool.fill()

    def mend(self):
        """Says whether the file system has come through unharmed, as it does unless it wrote back a directory meanwhile."""
        self.end_device_at(0)
        self.pool.make_room()
        return int(Path(f"/sys/fs/ext4/{Path(self.device).name}/errors_count").read_text()) == 0

    def lose_power(self):
        folder = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)

    def remount(self):
        """What a reboot does: the page cache is gone."""
        output("umount", self.path, self.mount_point)
        self.mount()
