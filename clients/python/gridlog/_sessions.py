"""Numbering writes, so that the replicas can tell a repeat."""

import contextlib
import os
import threading
import time
import weakref
from collections.abc import Awaitable
from dataclasses import dataclass, field
from typing import Any

from google.protobuf.message import Message

from . import errors
from ._anchors import ANCHOR_BITS
from ._failover import Gateways
from ._gateways import LONGEST_PAUSE, PASSING, SHORTEST_PAUSE, Closed
from ._process import Process, this_process
from ._waiting import BLOCKING, Waiting, finish
from .v1 import namespace_pb2 as pb

# Closing a session is a courtesy, since it would expire anyway. So nobody waits longer for it.
CLOSE_TIMEOUT = 1.0
# The client asks the cluster to remember a write until this many later ones have begun.
REMEMBERED = 8192


@dataclass
class Session:
    client: int
    idle: float
    # No later than when the cluster last heard of it.
    touched: float
    # How many random bits follow the count in a write's number.
    salt_bits: int
    last: int = 0
    # The number of each unfinished write, by its count.
    unfinished: dict[int, int] = field(default_factory=dict)
    # The count of the lowest unfinished write, or of the next one. Lower answers may be forgotten.
    floor: int = 1
    opened: float = field(default_factory=time.monotonic)

    def is_fresh(self) -> bool:
        return time.monotonic() - self.touched < self.idle / 2

    def takes_more(self) -> bool:
        """Not if it may soon expire, is used up, or would forget an unfinished write."""
        is_used_up = self.last == self.count_of(2**64 - 1)
        return self.is_fresh() and not is_used_up and self.last + 1 < self.floor + REMEMBERED

    def seq_of(self, count: int, anchor: int) -> int:
        """The salt keeps a process that has been reverted or cloned from giving a number out again.

        The kernel's random bytes differ only if the hypervisor has told it, so the clock is mixed in.
        """
        salt = (int.from_bytes(os.urandom(4), "little") ^ time.time_ns()) % (1 << self.salt_bits)
        return (count << self.salt_bits | salt) << ANCHOR_BITS | anchor

    def count_of(self, seq: int) -> int:
        return seq >> (ANCHOR_BITS + self.salt_bits)


@dataclass
class Numbering:
    """What one process numbers its writes with."""

    current: Session | None = None
    # With those that have been replaced, while a write still has them. It is guarded by `lock`.
    in_use: weakref.WeakValueDictionary[int, Session] = field(
        default_factory=weakref.WeakValueDictionary
    )
    # The sessions in which a write was given up that may still run, by ID.
    unsettled: dict[int, Session] = field(default_factory=dict)
    lock: threading.Lock = field(default_factory=threading.Lock)
    # This one is held while a session is opened, so a task must never wait for it.
    opening: threading.Lock = field(default_factory=threading.Lock)

    def begin(self, anchor: int) -> tuple[Session, int] | None:
        """Numbers a write, unless that needs a new session."""
        with self.lock:
            session = self.current
            if not (session and session.takes_more()):
                return None
            session.last += 1
            seq = session.unfinished[session.last] = session.seq_of(session.last, anchor)
            return session, seq

    def floor(self, session: Session) -> int:
        """The lowest number of the session's unfinished writes, of which there must be one."""
        with self.lock:
            return session.unfinished[session.floor]

    def end(self, session: Session, seq: int) -> None:
        with self.lock:
            session.unfinished.pop(session.count_of(seq), None)
            while session.floor <= session.last and session.floor not in session.unfinished:
                session.floor += 1


class Sessions:
    def __init__(self, gateways: Gateways):
        self._gateways = gateways
        # A forked process would give its writes the same numbers as its parent, and might inherit a
        # lock from a thread that it does not have. So it begins afresh.
        self._by_process: dict[Process, Numbering] = {}

    def write(self, method: str, request, deadline: float):
        return finish(self.write_with(BLOCKING, method, request, deadline))

    async def write_with(
        self, waiting: Waiting, method: str, request: Message, deadline: float
    ) -> Any:
        """Gives the request an identity, and keeps that while any attempt may have run."""
        own, identity = self._own(), request.identity
        anchor, identity.remembered = self._gateways.anchors.choose(request), REMEMBERED
        session, seq = own.begin(anchor) or await self._number(waiting, anchor, deadline)

        async def identify(was_refused: bool) -> None:
            if was_refused:
                await renew_number()
            identity.client, identity.seq = session.client, seq
            identity.floor, identity.salted = own.floor(session), session.salt_bits > 0

        async def renew_number() -> None:
            nonlocal session, seq
            best = self._gateways.anchors.choose(request)
            # A refused import may have used up its number, if it was too wide.
            if method == "Import" or best != seq % (1 << ANCHOR_BITS) or not session.is_fresh():
                unused = session, seq
                session, seq = await self._number(waiting, best, deadline)
                self._end(own, *unused)

        def call() -> Awaitable[Any]:
            return self._gateways.call_with(
                waiting, method, request, deadline, is_write=True, prepare=identify
            )

        began = time.monotonic()
        # These updates race without the lock, but at worst a session is replaced early.
        try:
            try:
                answer = await call()
            except errors.Denied:
                # A session belongs to a certificate's name, which may have changed unless it is new.
                if began - session.opened < LONGEST_PAUSE:
                    raise
                session.idle = 0
                await renew_number()
                answer = await call()
        except errors.NoEffect:
            raise
        except BaseException as error:
            own.unsettled[session.client] = session
            if isinstance(error, errors.SessionExpired):
                session.idle = 0
            raise
        finally:
            self._end(own, session, seq)
        session.touched = max(session.touched, began)
        return answer

    def _end(self, own: Numbering, session: Session, seq: int) -> None:
        """Closes a session that has been replaced, once its last write has finished."""
        own.end(session, seq)
        if session is not own.current and not session.unfinished:
            # Without a thread the session expires. The write's answer must not be lost for that.
            with contextlib.suppress(RuntimeError):
                threading.Thread(target=self._close, args=[session], daemon=True).start()

    async def settle(self, waiting: Waiting, deadline: float) -> None:
        """Closes each unsettled session, after its other writes, which that would leave in doubt."""
        own = self._own()

        async def wait_for_writes(session: Session, last: int) -> None:
            while session.floor <= last:
                if time.monotonic() >= deadline:
                    raise errors.Unavailable("other writes have not ended in time")
                await waiting.sleep(SHORTEST_PAUSE)

        # A task that has been cancelled may not have heard of that yet.
        with own.lock:
            begun = [(session, session.last) for session in own.in_use.values()]
        for session, last in begun:
            await wait_for_writes(session, last)
        for session in list(own.unsettled.values()):
            with own.lock:
                session.idle = 0
            await wait_for_writes(session, session.last)
            request = pb.CloseSessionRequest(client=session.client)
            await self._gateways.call_with(waiting, "CloseSession", request, deadline)
            own.unsettled.pop(session.client, None)

    def close(self) -> None:
        """Frees this process's present session, if there is one."""
        if session := self._own().current:
            self._close(session)

    def _close(self, session: Session) -> None:
        """It makes a single attempt."""
        request = pb.CloseSessionRequest(client=session.client)
        deadline = time.monotonic() + CLOSE_TIMEOUT
        with contextlib.suppress(errors.Error):
            self._gateways.current().attempt("CloseSession", request, deadline)
            self._own().unsettled.pop(session.client, None)

    def _own(self) -> Numbering:
        process = this_process()
        return self._by_process.get(process) or self._by_process.setdefault(process, Numbering())

    async def _number(self, waiting: Waiting, anchor: int, deadline: float) -> tuple[Session, int]:
        while not (numbered := self._own().begin(anchor)):
            try:
                await waiting.prepare(self._open, deadline)
            except RuntimeError as error:
                raise errors.Unavailable(f"no session was opened: {error}") from error
            except PASSING as error:
                # Otherwise the time that has run out is another task's.
                if isinstance(error, Closed) or time.monotonic() >= deadline:
                    raise
        return numbered

    def _open(self, deadline: float) -> None:
        own = self._own()
        left = min(max(0, deadline - time.monotonic()), threading.TIMEOUT_MAX)
        if not own.opening.acquire(timeout=left):
            raise errors.Unavailable("no session was opened in time")
        try:
            if not (own.current and own.current.takes_more()):
                began = time.monotonic()
                request = pb.OpenSessionRequest(anchored=True)
                new = self._gateways.call("OpenSession", request, deadline)
                with own.lock:
                    own.current = Session(new.client, new.idle_ms / 1000, began, new.salt_bits)
                    own.in_use[new.client] = own.current
        finally:
            own.opening.release()
