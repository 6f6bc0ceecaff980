"""A file store that keeps names in a gridlog volume, and contents in a folder.

A file's contents are the blob that has its ID as its name, and never change. The volume's trash
holds every file that has been deleted or replaced until `collect` has erased its blob. So give the
trash a term that never ends: `gridlog trash set /acme --keep 3000000000`.
"""

import contextlib
import os
import time
import uuid
from pathlib import Path

import gridlog
from gridlog import errors
from gridlog.v1 import namespace_pb2 as pb


class BlobStore:
    """Any number of processes may write and collect at once, and any may stop at any point."""

    def __init__(self, files: gridlog.Client, volume: str, folder: Path, lease_s: float = 30):
        self.files, self.volume, self.lease_s = files, volume, lease_s
        self.uploads, self.dead = f"{volume}/.uploads", f"{volume}/.dead"
        self.staged, self.blobs = folder / "staged", folder / "blobs"
        for directory in (self.uploads, self.dead):
            files.mkdir(directory, parents=True)
        for local in (self.staged, self.blobs):
            local.mkdir(parents=True, exist_ok=True)

    def write(self, path: str, contents: bytes) -> None:
        """Makes or replaces a file. A writer that outlasts its lease fails, and changes nothing."""
        upload = f"{self.uploads}/{uuid.uuid4()}"
        blob = str(self.files.create(upload))
        with self.files.lease(upload, self.lease_s) as lease:
            (self.staged / blob).write_bytes(contents)
            sync(self.staged / blob)
            # This shows that the upload outlived the staging, so whoever collects it finds the blob.
            self.files.set_attr(upload, size=len(contents), token=lease.token)
            (self.staged / blob).rename(self.blobs / blob)
            sync(self.blobs)
            self.files.rename(upload, path, replace=True, token=lease.token)

    def read(self, path: str) -> bytes:
        return (self.blobs / str(self.files.stat(path).id)).read_bytes()

    def collect(self, grace_s: float) -> None:
        """Erases what has been dead for `grace_s`. Until then it can be read, and undeleted."""
        self._drop_abandoned_uploads()
        for entry in self.files.trash(self.volume):
            if entry.deleted_ms <= 1000 * (time.time() - grace_s):
                # Only one undelete succeeds, so no user has brought back what this one claims.
                with contextlib.suppress(errors.NotFound, errors.QuotaExceeded):
                    self.files.undelete(entry.id, f"{self.dead}/{entry.id}")
        for claimed in self.files.list(self.dead):
            path = f"{self.dead}/{claimed.name}"
            with contextlib.suppress(errors.NotFound):
                self._erase(path, claimed.attributes)
                sync(self.blobs)
                self.files.delete(path, recursive=True, permanent=True)

    def _drop_abandoned_uploads(self) -> None:
        orphans = set(os.listdir(self.staged))
        for upload in self.files.list(self.uploads):
            orphans.discard(str(upload.attributes.id))
            if upload.attributes.ctime_ms <= 1000 * (time.time() - self.lease_s):
                with contextlib.suppress(errors.NotFound, errors.LeaseHeld):
                    self.files.delete(f"{self.uploads}/{upload.name}")
        for name in orphans:
            (self.staged / name).unlink(missing_ok=True)

    def _erase(self, path: str, attributes: pb.Attributes) -> None:
        if attributes.kind == pb.KIND_DIRECTORY:
            for child in self.files.list(path):
                self._erase(f"{path}/{child.name}", child.attributes)
        # In this order, a writer that wakes cannot move the blob past the collector.
        for folder in (self.staged, self.blobs):
            (folder / str(attributes.id)).unlink(missing_ok=True)


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
