"""A lease that renews itself."""

import asyncio
import threading
import time
from typing import Self

from . import errors
from ._leased import LeasedFiles
from ._process import this_process
from ._requests import build
from ._sessions import Sessions
from .v1 import namespace_pb2 as pb

# What a renewal or a release gets if the leased file is not at its path.
NOT_THERE = (errors.NotFound, errors.NotADirectory, errors.IsADirectory, errors.LeaseLost)


class Lease:
    """The exclusive right to change a file, renewed by a thread until it is released or lost.

    `token` goes with every change to the file, and fences writes to other stores. The event `lost`
    is set when the lease can no longer be counted on. It stays with the process that took it: in a
    forked one it is lost, and releasing it does nothing.

    It follows renames of the file or of a directory above it, among the volumes that its client
    may use. It is lost as soon as that client has deleted or replaced the file, or may have.
    """

    def __init__(
        self,
        sessions: Sessions,
        leased: LeasedFiles,
        path: str,
        ttl: float,
        timeout: float,
        if_id: int | None = None,
    ):
        try:
            ttl_ms = int(ttl * 1000)
        except (TypeError, ValueError, OverflowError) as error:
            raise errors.Invalid(f"{ttl!r} is not a number of seconds") from error
        self._sessions, self._timeout = sessions, timeout
        self._ttl = ttl_ms / 1000
        # Any attempt may be the one that ran, so the term is counted from before the first.
        began = time.monotonic()
        request = build(pb.LeaseAcquireRequest, path=path, ttl_ms=ttl_ms, if_id=if_id)
        self.token: int = sessions.write("LeaseAcquire", request, began + timeout).token
        self._until = began + self._ttl
        self._file = leased.add(self.token, request.path)
        self._lost, self._released = self._file.lost, threading.Event()
        self._process, self._has_ended = this_process(), False
        threading.Thread(target=self._keep, name=f"lease on {path}", daemon=True).start()

    @property
    def lost(self) -> threading.Event:
        if self._process == this_process():
            return self._lost
        inherited = threading.Event()
        inherited.set()
        return inherited

    @property
    def held(self) -> bool:
        """Whether it is alive now, even just after this process was paused.

        It goes by the last renewal and by its own client's writes. If another client is given the
        token and ends the lease, this shows only at the next renewal.
        """
        # In this order, since a removal sets `lost` before it stops being counted.
        has_ended = self._file.removals > 0 or self.lost.is_set() or self._released.is_set()
        return not has_ended and time.monotonic() < self._until

    def release(self) -> None:
        """Gives it up, or raises `LeaseLost` if it had already ended.

        After that, another call does nothing. After any other error, another call tries again.
        If its own client has deleted or replaced the file, there is nothing to give up.
        """
        if self._has_ended or self._process != this_process():
            return
        self._released.set()
        if self._file.is_removed:
            return
        try:
            self._write("LeaseRelease", pb.LeaseReleaseRequest, time.monotonic() + self._timeout)
        except errors.LeaseLost:
            self._has_ended = True
            raise
        self._has_ended = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self.release()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.to_thread(self.release)

    def _write(self, method: str, kind: type, deadline: float) -> None:
        """Tries each path that the file may have, and starts again if a rename has come between."""
        while True:
            paths = self._file.paths
            for path in paths:
                # With the last, the service searches that volume for the token.
                request = build(
                    kind, path=path, token=self.token, id=0 if path == paths[-1] else None
                )
                try:
                    self._sessions.write(method, request, deadline)
                    return
                except NOT_THERE:
                    if path == paths[-1] and paths is self._file.paths:
                        raise

    def _keep(self) -> None:
        try:
            while not self._released.wait(self._until - self._ttl * 2 / 3 - time.monotonic()):
                if self._lost.is_set():
                    return
                until = time.monotonic() + self._ttl
                try:
                    self._write("LeaseRenew", pb.LeaseRenewRequest, self._until)
                except errors.SessionExpired:
                    continue  # A second renewal does no harm, so a new session may try again.
                self._until = until
        except errors.Error:
            if not self._released.is_set():
                self._lost.set()
