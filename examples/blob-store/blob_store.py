"""A file store that keeps names in a gridlog volume, and contents in a folder.

A file's contents are the blob that has its ID as its name, and never change. The volume must
report its dead files: `gridlog collect on /acme`.
"""

import contextlib
import os
import time
import uuid
from collections.abc import Iterator, Sequence
from pathlib import Path

import gridlog
from gridlog import errors
from gridlog.v1 import namespace_pb2 as pb

IDS_IN_A_GENERATION = 2**48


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

    def collect_slowly(self, grace_s: int, pages: "BlobStore") -> None:
        """As `collect`, for a grace so long that its dead files would fill the volume's memory.

        They wait in `pages`, a store for this purpose alone, whose volume no tenant may write to.
        It is in the same cluster, so a restore that brings a file back also takes away its page.
        An uneven one may not, so pages from before a restore are dropped, unless `renew_pages` is run.
        """

        def save(dead: Sequence[pb.DeadFile]) -> None:
            pages.write(f"{pages.volume}/page-{uuid.uuid4()}", " ".join(blobs_of(dead)).encode())

        self._drop_abandoned_uploads()
        self.files.collect(self.volume, save, min_age_s=0)
        due_ms = 1000 * (time.time() - grace_s)
        for path, page, is_restored in pages._pages():
            if is_restored:
                pages._drop(path)
            elif page.ctime_ms <= due_ms:
                # A page without contents has been dealt with already.
                with contextlib.suppress(FileNotFoundError):
                    self._erase_blobs((pages.blobs / str(page.id)).read_text().split())
                pages._drop(path)
        pages.collect(0)

    def renew_pages(self) -> None:
        """Keeps the pages in this store through a restore, which must not have been uneven."""
        for path, page, is_restored in self._pages():
            if is_restored:
                with contextlib.suppress(FileNotFoundError):
                    self.write(path, (self.blobs / str(page.id)).read_bytes())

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

    def _pages(self) -> Iterator[tuple[str, pb.Attributes, bool]]:
        """Each page's path and attributes, and whether an earlier cluster made it."""
        probe = f"{self.uploads}/{uuid.uuid4()}"
        generation = self.files.create(probe) // IDS_IN_A_GENERATION
        self._drop(probe)
        for page in self.files.list(self.volume):
            if page.name.startswith("page-"):
                is_restored = page.attributes.id // IDS_IN_A_GENERATION < generation
                yield f"{self.volume}/{page.name}", page.attributes, is_restored

    def _drop(self, path: str) -> None:
        with contextlib.suppress(errors.NotFound, errors.LeaseHeld):
            self.files.delete(path, recursive=True, permanent=True)

    def _drop_abandoned_uploads(self) -> None:
        orphans = set(os.listdir(self.staged))
        for upload in self.files.list(self.uploads):
            orphans.discard(str(upload.attributes.id))
            if upload.attributes.ctime_ms <= 1000 * (time.time() - self.lease_s):
                self._drop(f"{self.uploads}/{upload.name}")
        for name in orphans:
            (self.staged / name).unlink(missing_ok=True)

    def _erase(self, dead: Sequence[pb.DeadFile]) -> None:
        self._erase_blobs(blobs_of(dead))

    def _erase_blobs(self, names: Sequence[str]) -> None:
        # In this order, a writer that wakes cannot move a blob past the collector.
        for folder in (self.staged, self.blobs):
            for name in names:
                (folder / name).unlink(missing_ok=True)
        sync(self.blobs)


def blobs_of(dead: Sequence[pb.DeadFile]) -> list[str]:
    return [str(file.id) for file in dead if not file.overwrite]


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
