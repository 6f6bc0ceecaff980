"""Works out what a power cut could leave of a folder, from the syncs of the program that writes it.

A real file system keeps much that was never synced, and so hides a missing sync. This model keeps
only what POSIX promises: a file's bytes as of its last sync, and a folder's names as of its own.
"""

import contextlib
import errno
import os
import socket
import stat
import tempfile
import threading

from .disks import shim
from .programs import site

# Each sync sends its descriptor to the case, and gives the error that the case answers with.
REPORTED_SYNCS = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
int fsync(int fd) {
    struct sockaddr_un address = {AF_UNIX};
    strcpy(address.sun_path, getenv("SYNC_SOCKET"));
    unsigned char error;
    int link = socket(AF_UNIX, SOCK_SEQPACKET, 0);
    if (connect(link, (void *)&address, sizeof address)) abort();
    if (dprintf(link, "/proc/%d/fd/%d", getpid(), fd) < 0 || read(link, &error, 1) != 1) abort();
    close(link);
    errno = error;
    return error ? -1 : 0;
}
int fdatasync(int fd) { return fsync(fd); }
"""

# The bytes of each file below a folder, by its path from there, and None for each folder.
Image = dict[str, bytes | None]


class WatchedDisk:
    """Follows the syncs of programs that run with `env`. All that is in `root` now counts as synced.

    `cuts` gets what a crash just before each sync could leave. With `failing`, the sync of that
    number fails instead, and there are no cuts.
    """

    def __init__(self, root: str, like: "WatchedDisk | None" = None, failing: int | None = None):
        self.syncs, self.failing = 0, failing
        self.cuts: list[Image] = []
        # Every inode that has been seen stays open, so that no other gets its number.
        self.opened: dict[int, int] = {}
        self.synced_names: dict[int, dict[str, int]] = {}
        self.synced_bytes: dict[int, bytes] = {}
        self.root = self.open(root)
        self.sync(self.root, with_all_below=True)
        self.listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.listener.bind(address := f"{tempfile.mkdtemp(dir=site.root)}/s")
        self.listener.listen()
        library: str = like.env["LD_PRELOAD"] if like else shim(REPORTED_SYNCS)
        self.env: dict[str, str] = site.env | dict(LD_PRELOAD=library, SYNC_SOCKET=address)
        threading.Thread(target=self.serve, daemon=True).start()

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        for descriptor in self.opened.values():
            os.close(descriptor)

    def serve(self) -> None:
        while True:
            try:
                link, _ = self.listener.accept()
            except OSError:
                return
            with link:
                inode = self.open(link.recv(100).decode())
                self.syncs += 1
                if not self.failing:
                    self.cuts += [self.image(), self.image(all_names=True), self.live()]
                if self.syncs != self.failing:
                    self.sync(inode)
                link.send(bytes([errno.EIO if self.syncs == self.failing else 0]))

    def open(self, path: str, folder: int | None = None) -> int:
        descriptor = os.open(path, os.O_RDONLY, dir_fd=folder)
        inode = os.fstat(descriptor).st_ino
        if self.opened.setdefault(inode, descriptor) != descriptor:
            os.close(descriptor)
        return inode

    def is_folder(self, inode: int) -> bool:
        return stat.S_ISDIR(os.fstat(self.opened[inode]).st_mode)

    def names_in(self, folder: int) -> dict[str, int]:
        names = {}
        for name in os.listdir(self.opened[folder]):
            with contextlib.suppress(FileNotFoundError):
                names[name] = self.open(name, self.opened[folder])
        return names

    def bytes_of(self, file: int) -> bytes:
        return os.pread(self.opened[file], os.fstat(self.opened[file]).st_size, 0)

    def sync(self, inode: int, with_all_below: bool = False) -> None:
        if not self.is_folder(inode):
            self.synced_bytes[inode] = self.bytes_of(inode)
            return
        self.synced_names[inode] = self.names_in(inode)
        for entry in self.synced_names[inode].values() if with_all_below else []:
            self.sync(entry, with_all_below)

    def image(self, all_names: bool = False, all_bytes: bool = False) -> Image:
        """What is synced, and those of the unsynced changes that the arguments name."""
        image: Image = {}
        folders = [("", self.root)]
        for path, folder in folders:
            for name, inode in (self.names_in(folder) if all_names else self.synced_names.get(folder, {})).items():
                if self.is_folder(inode):
                    image[path + name] = None
                    folders.append((f"{path}{name}/", inode))
                else:
                    image[path + name] = self.bytes_of(inode) if all_bytes else self.synced_bytes.get(inode, b"")
        return image

    def live(self) -> Image:
        """What a program that was killed would leave."""
        return self.image(all_names=True, all_bytes=True)


def below(folder: str, image: Image) -> Image:
    return {path.removeprefix(f"{folder}/"): it for path, it in image.items() if path.startswith(f"{folder}/")}


def write_image(image: Image, folder: str) -> None:
    os.mkdir(folder)
    for path, contents in sorted(image.items()):
        if contents is None:
            os.mkdir(f"{folder}/{path}")
        else:
            with open(f"{folder}/{path}", "wb") as file:
                file.write(contents)
