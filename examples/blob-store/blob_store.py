"""A file store that keeps names in a gridlog volume, and contents in a folder.

A file's contents are the blob that has its ID as its name, and never change. The volume must
report its dead files: `gridlog collect on /acme --floor 48h`.
"""

import contextlib
import os
import time
import uuid
from collections.abc import Sequence
from pathlib import Path

import gridlog
from gridlog import errors
from gridlog.v1 import namespace_pb2 as pb


class BlobStore:
    """Any number of processes may write and collect at once, and any may stop at any point."""

    def __init__(self, files: gridlog.Client, volume: str, folder: Path, lease_s: float = 30):
        self.files, self.volume, self.lease_s = files, volume, lease_s
        self.uploads = f"{volume}/.uploads"
        # Volumes may share the blobs. A collector knows only its own volume's uploads.
        self.staged, self.blobs = folder / "uploads" / volume.strip("/"), folder / "blobs"
        files.mkdir(self.uploads, parents=True)
        for local in (self.staged, self.blobs):
            local.mkdir(parents=True, exist_ok=True)

    def write(self, path: str, contents: bytes) -> None:
        """Makes or replaces a file. A writer whose lease ends before the rename changes nothing."""
        upload = f"{self.uploads}/{uuid.uuid4()}"
        blob = str(self.files.create(upload))
        with self.files.lease(upload, self.lease_s) as lease:
            (self.staged / blob).write_bytes(contents)
            sync(self.staged / blob)
            # This shows that the upload outlived the staging, so whoever collects it finds the blob.
            self.files.set_attr(upload, size=len(contents), token=lease.token)
            (self.staged / blob).rename(self.blobs / blob)
            sync(self.blobs)
            self._put_in_place(upload, path, lease.token)

    def read(self, path: str) -> bytes:
        return (self.blobs / str(self.files.stat(path).id)).read_bytes()

    def collect(self, grace_s: int) -> None:
        """Erases what has been dead for `grace_s`. Until then a slow reader can still find it."""
        self._drop_abandoned_uploads()
        self.files.collect(self.volume, self._erase, min_age_s=grace_s)

    def sweep(self, lost_ids: range) -> None:
        """Erases the blobs of files that were made after a backup. Its restore prints their IDs."""
        names = [*os.listdir(self.staged), *os.listdir(self.blobs)]
        self._erase_blobs([name for name in names if int(name) in lost_ids])

    def _put_in_place(self, upload: str, path: str, token: int) -> None:
        """The previous writer's lease has moved to `path` with its file, so this waits it out."""
        deadline, pause_s = time.monotonic() + 2 * self.lease_s, 0.001
        while True:
            try:
                self.files.rename(upload, path, replace=True, token=token)
                return
            except errors.LeaseHeld:
                if time.monotonic() >= deadline:
                    raise
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, 0.1)

    def _drop(self, path: str) -> None:
        """It goes to the volume's trash, since a rollback may have moved a finished file here."""
        with contextlib.suppress(errors.NotFound, errors.LeaseHeld):
            self.files.delete(path, recursive=True)

    def _drop_abandoned_uploads(self) -> None:
        orphans = set(os.listdir(self.staged))
        for upload in self.files.list(self.uploads):
            orphans.discard(str(upload.attributes.id))
            if upload.attributes.ctime_ms <= 1000 * (time.time() - self.lease_s):
                self._drop(f"{self.uploads}/{upload.name}")
        for name in orphans:
            (self.staged / name).unlink(missing_ok=True)

    def _erase(self, dead: Sequence[pb.DeadFile]) -> None:
        self._erase_blobs([str(file.id) for file in dead if not file.overwrite])

    def _erase_blobs(self, names: Sequence[str]) -> None:
        # In this order, a writer that wakes cannot move a blob past the collector.
        for folder in (self.staged, self.blobs):
            for name in names:
                (folder / name).unlink(missing_ok=True)
        sync(self.blobs)


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
