"""Disks with other file systems than ext4."""

import os
from typing import Any

from .case import shell
from .disks import Pool


class XfsPool(Pool):
    """As `Pool`, with XFS. Its log is on a device outside the pool, so only data can fail."""

    def __init__(self, cluster: Any, mib: int) -> None:
        super().__init__(cluster, mib)
        self.logs: dict[str, str] = {}

    def add_disk(self, folder: str, mib: int = 512) -> None:
        image, log = f"{self.path}/disk-{len(self.disks)}", self.cluster.path(f"log-{len(self.disks)}")
        for path, size in (image, mib), (log, 64):
            with open(path, "w") as file:
                file.truncate(size << 20)
        shell("mkfs.xfs", "-q", "-K", "-l", f"logdev={log},size=64m", image)
        self.disks[folder], self.logs[folder] = image, log
        os.makedirs(folder, exist_ok=True)
        self.mount(folder)
        self.cluster.mounts.append(folder)

    def mount(self, folder: str) -> None:
        device = shell("losetup", "--find", "--show", self.logs[folder]).strip()
        try:
            shell("mount", "-o", f"loop,logdev={device}", self.disks[folder], folder)
        finally:
            shell("losetup", "--detach", device)  # It goes once the file system is unmounted.

    def reboot(self) -> None:
        for folder in self.disks:
            shell("umount", folder)
            self.mount(folder)


def btrfs_disk(cluster: Any, folder: str, mib: int) -> None:
    os.makedirs(folder, exist_ok=True)
    with open(image := f"{folder}.img", "w") as file:
        file.truncate(mib << 20)
    shell("mkfs.btrfs", "-q", "-K", image)
    cluster.mount(folder, "-o", "loop", image)
