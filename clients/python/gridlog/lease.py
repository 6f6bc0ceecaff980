"""A lease that renews itself."""

import threading
import time
from typing import Self

from . import errors
from ._requests import build
from ._sessions import Sessions
from .v1 import namespace_pb2 as pb


class Lease:
    """The exclusive right to change a file, renewed by a thread until it is released or lost.

    `token` goes with every change to the file, and fences writes to other stores. The event `lost`
    is set when the lease can no longer be counted on.
    """

    def __init__(self, sessions: Sessions, path: str, ttl: float, timeout: float):
        try:
            ttl_ms = int(ttl * 1000)
        except (TypeError, ValueError, OverflowError) as error:
            raise errors.Invalid(f"{ttl!r} is not a number of seconds") from error
        self._sessions, self._path, self._timeout = sessions, path, timeout
        self._ttl = ttl_ms / 1000
        # Any attempt may be the one that ran, so the term is counted from before the first.
        began = time.monotonic()
        request = build(pb.LeaseAcquireRequest, path=path, ttl_ms=ttl_ms)
        self.token: int = sessions.write("LeaseAcquire", request, began + timeout).token
        self._until = began + self._ttl
        self.lost, self._released = threading.Event(), threading.Event()
        threading.Thread(target=self._keep, name=f"lease on {path}", daemon=True).start()

    @property
    def held(self) -> bool:
        """Whether it is certainly alive now, even just after this process was paused."""
        has_ended = self.lost.is_set() or self._released.is_set()
        return not has_ended and time.monotonic() < self._until

    def release(self) -> None:
        """Gives it up, or raises `LeaseLost` if it had already ended. A second call does nothing."""
        if not self._released.is_set():
            self._released.set()
            request = build(pb.LeaseReleaseRequest, path=self._path, token=self.token)
            self._sessions.write("LeaseRelease", request, time.monotonic() + self._timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self.release()

    def _keep(self) -> None:
        try:
            while not self._released.wait(self._until - self._ttl * 2 / 3 - time.monotonic()):
                until = time.monotonic() + self._ttl
                request = build(pb.LeaseRenewRequest, path=self._path, token=self.token)
                try:
                    self._sessions.write("LeaseRenew", request, self._until)
                except errors.SessionExpired:
                    continue  # A second renewal does no harm, so a new session may try again.
                self._until = until
        except errors.Error:
            if not self._released.is_set():
                self.lost.set()
