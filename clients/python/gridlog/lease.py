"""A lease that renews itself."""

import asyncio
import contextlib
import math
import threading
import time
from typing import Any, Self

from google.protobuf.message import Message

from . import errors
from ._leased import NOT_THERE, LeasedFiles
from ._process import this_process
from ._requests import Send, build
from ._sessions import Sessions
from ._waiting import finish, on_own_thread
from .v1 import namespace_pb2 as pb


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
        request = build(pb.LeaseAcquireRequest, path=path, ttl_ms=ttl_ms, if_id=if_id)
        self._sessions, self._leased, self._timeout = sessions, leased, timeout
        self._process, self._has_ended = this_process(), False
        self._file = file = leased.add(request.path, ttl_ms / 1000)
        answered = threading.Event()
        try:
            self._start_keeping(answered)
            # Any attempt may be the one that ran, so the term is counted from before the first.
            began = time.monotonic()
            self.token: int = sessions.write("LeaseAcquire", request, began + timeout).token
            leased.note_grant(file, self.token, began + file.ttl)
            with contextlib.suppress(errors.Error):
                finish(file.clear_doubt(self._writing_until(began + timeout)))
        except BaseException:
            file.released.set()
            raise
        finally:
            answered.set()

    @property
    def lost(self) -> threading.Event:
        if self._process == this_process():
            return self._file.lost
        inherited = threading.Event()
        inherited.set()
        return inherited

    @property
    def held(self) -> bool:
        """Whether it is alive now, even just after this process was paused.

        It goes by the last renewal and by its own client's writes. If another client is given the
        token and ends the lease, this shows only at the next renewal.
        """
        file = self._file
        # In this order, since a removal leaves its mark before it stops being counted.
        is_unsure = file.removals > 0 or file.is_in_doubt()
        return not (is_unsure or self.lost.is_set() or file.released.is_set())

    def release(self) -> None:
        """Gives it up, or raises `LeaseLost` if it had already ended.

        After that, another call does nothing. After any other error, another call tries again.
        If its own client has deleted or replaced the file, there is nothing to give up.
        """
        if self._has_ended or self._process != this_process():
            return
        file = self._file
        file.released.set()
        with file.lock:
            file.lost.postpone(math.inf)
        write = self._writing_until(time.monotonic() + self._timeout)
        try:
            if not file.is_removed:
                finish(file.reach(write, "LeaseRelease", pb.LeaseReleaseRequest))
        except NOT_THERE:
            if not file.may_have_been_deleted():
                self._has_ended = True
                raise
        self._has_ended = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _kind: object, raised: BaseException | None, _traceback: object) -> None:
        """It raises no `NoEffect`, which would seem to speak of the writes in the block."""
        if self._process != this_process() and raised is None:
            raise errors.LeaseLapsed("the lease has stayed with the process that took it")
        was_sure = not (self.lost.is_set() or self._file.is_in_doubt())
        try:
            self.release()
        except errors.Error as error:
            if raised is not None:
                raised.add_note(f"Then the lease could not be released: {error!r}")
            elif isinstance(error, NOT_THERE) or not was_sure:
                raise errors.LeaseLapsed("the lease may have ended before its block did") from error
            # Otherwise it was held throughout, and runs out by itself.

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, kind: object, raised: BaseException | None, traceback: object
    ) -> None:
        try:
            leaving = on_own_thread(self.__exit__, kind, raised, traceback)
        except RuntimeError:
            return self.__exit__(kind, raised, traceback)  # There is no thread to be had.
        # A cancellation must not leave the lease to be renewed for ever.
        await asyncio.shield(leaving)

    def _writing_until(self, deadline: float) -> Send:
        async def write(method: str, request: Message) -> Any:
            return self._sessions.write(method, request, deadline)

        return write

    def _start_keeping(self, answered: threading.Event) -> None:
        """This comes before the lease is asked for, so that a failure has no effect."""
        name = f"lease on {self._file.path}"
        try:
            threading.Thread(target=self._keep, args=[answered], name=name, daemon=True).start()
        except RuntimeError as error:
            raise errors.Unavailable(f"a lease needs a thread: {error}") from error

    def _keep(self, answered: threading.Event) -> None:
        file = self._file
        answered.wait()
        while not file.released.wait(self._time_to_renewal()) and not file.lost.is_set():
            try:
                finish(
                    file.renew(self._writing_until(min(file.lost.at, time.monotonic() + file.ttl)))
                )
            except errors.SessionExpired:
                pass  # A second renewal does no harm, so a new session may try again.
            except errors.Error:
                if not file.released.is_set():
                    file.lost.set()
        # A lease that a delete in doubt has lost may live on, and another attempt needs its token.
        if not file.is_removed:
            file.released.wait(min(file.lost.at - time.monotonic(), threading.TIMEOUT_MAX))
        self._leased.forget(file)

    def _time_to_renewal(self) -> float:
        due = self._file.lost.at - self._file.ttl * 2 / 3
        return min(due - time.monotonic(), threading.TIMEOUT_MAX)
