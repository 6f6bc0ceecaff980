"""Numbering writes, so that the replicas can tell a repeat."""

import contextlib
import threading
import time
from dataclasses import dataclass, field

from . import errors
from ._gateways import Gateways
from ._process import Process, this_process
from .v1 import namespace_pb2 as pb

# Closing a session is a courtesy, since it would expire anyway. So nobody waits longer for it.
CLOSE_TIMEOUT = 1.0


@dataclass
class Session:
    client: int
    remembered: int
    idle: float
    # No later than when the cluster last heard of it.
    touched: float
    last: int = 0
    unfinished: set[int] = field(default_factory=set)

    def floor(self) -> int:
        """The lowest unfinished write, of which there must be one. Lower answers may be forgotten."""
        return min(self.unfinished.copy())

    def takes_more(self) -> bool:
        """Not if it may soon expire, or if one more write would push out an unfinished one."""
        is_fresh = time.monotonic() - self.touched < self.idle / 2
        return is_fresh and self.last + 1 - self.remembered not in self.unfinished


@dataclass
class Numbering:
    """What one process numbers its writes with."""

    current: Session | None = None
    lock: threading.Lock = field(default_factory=threading.Lock)


class Sessions:
    def __init__(self, gateways: Gateways):
        self._gateways = gateways
        # A forked process would give its writes the same numbers as its parent, and might inherit a
        # lock from a thread that it does not have. So it begins afresh.
        self._by_process: dict[Process, Numbering] = {}

    def write(self, method: str, request, deadline: float):
        """Gives the request an identity, and keeps that while any attempt may have run."""
        session, seq = self._number(deadline)

        def identify(was_refused: bool):
            nonlocal session, seq
            # A refused import may have used up its number, if it was too wide.
            if was_refused and method == "Import":
                session.unfinished.discard(seq)
                session, seq = self._number(deadline)
            request.identity.client, request.identity.seq = session.client, seq
            request.identity.floor = session.floor()

        began = time.monotonic()
        # These updates race without the lock, but at worst a session is replaced early.
        try:
            answer = self._gateways.call(method, request, deadline, is_write=True, prepare=identify)
        except errors.SessionExpired:
            session.idle = 0
            raise
        finally:
            session.unfinished.discard(seq)
        session.touched = max(session.touched, began)
        return answer

    def close(self) -> None:
        """Frees this process's present session, if there is one. It makes a single attempt."""
        if session := self._own().current:
            request = pb.CloseSessionRequest(client=session.client)
            deadline = time.monotonic() + CLOSE_TIMEOUT
            with contextlib.suppress(errors.Error):
                self._gateways.current().attempt("CloseSession", request, deadline)

    def _own(self) -> Numbering:
        process = this_process()
        return self._by_process.get(process) or self._by_process.setdefault(process, Numbering())

    def _number(self, deadline: float) -> tuple[Session, int]:
        own = self._own()
        if not own.lock.acquire(timeout=max(0, deadline - time.monotonic())):
            raise errors.Unavailable("no session was opened in time")
        try:
            session = own.current
            if not (session and session.takes_more()):
                began = time.monotonic()
                new = self._gateways.call("OpenSession", pb.OpenSessionRequest(), deadline)
                session = Session(new.client, new.remembered, new.idle_ms / 1000, began)
                own.current = session
            session.last += 1
            session.unfinished.add(session.last)
            return session, session.last
        finally:
            own.lock.release()
