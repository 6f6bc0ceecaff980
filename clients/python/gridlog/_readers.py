"""The threads that are inside gRPC, and leave it for a fork."""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

import grpc

from ._shared import FORK_PATIENCE, end_idle_streams, end_streams

if TYPE_CHECKING:
    from ._gateways import Gateway

# A gateway speaks at least every two seconds, so one that is silent for this long is frozen.
LONGEST_SILENCE = 5.0


class Forked(Exception):
    """The stream was ended for a fork. Its gateway is not at fault."""


class Read(NamedTuple):
    gateway: "Gateway"
    since: float
    thread: int


class Readers:
    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._changed = threading.Condition()
        self._reads: dict[Any, Read] = {}
        self._forks, self._has_timer = 0, False
        # The threads that are making a call, and how to cut each short.
        self._callers: dict[int, Callable[[], None] | None] = {}

    @contextlib.contextmanager
    def calling(self) -> Iterator[None]:
        """Surrounds any other use of gRPC. A fork waits for it, or cuts it short."""
        if threading.get_ident() in self._callers:
            yield
            return
        try:
            self._enter()
            yield
        finally:
            self._leave()

    @contextlib.contextmanager
    def outside_grpc(self) -> Iterator[None]:
        """Surrounds a slow step of a thread that is `calling`, for which a fork need not wait."""
        self._leave()
        try:
            yield
        finally:
            self._enter()

    def _enter(self) -> None:
        with self._changed:
            while self._forks:
                self._changed.wait()
            self._callers[threading.get_ident()] = None

    def _leave(self) -> None:
        with self._changed:
            self._callers.pop(threading.get_ident(), None)
            if self._forks:
                self._changed.notify_all()

    def interrupt_with(self, interrupt: Callable[[], None]) -> None:
        """Says how a fork can end this thread's call. It must be `calling`."""
        self._callers[threading.get_ident()] = interrupt

    def read(self, stream: Any, gateway: "Gateway") -> Any:
        """The stream's next response, or None at its end."""
        try:
            with self._changed:
                self._changed.wait_for(lambda: not self._forks)
                self._reads[stream] = Read(gateway, time.monotonic(), threading.get_ident())
                if not self._has_timer:
                    name = "gridlog's watches"
                    threading.Thread(target=self._cancel_silent, name=name, daemon=True).start()
                    self._has_timer = True
            return next(stream, None)
        except grpc.RpcError as error:
            if self._forks:
                raise Forked from error
            raise
        finally:
            with self._changed:
                self._reads.pop(stream, None)
                if not self._reads:
                    self._changed.notify_all()

    def _cancel_silent(self) -> None:
        while True:
            time.sleep(LONGEST_SILENCE / 5)
            with self._changed:
                for stream, read in self._reads.items():
                    # Closing a gateway does not reach a stream on a channel that has been replaced.
                    if time.monotonic() - read.since > LONGEST_SILENCE or read.gateway.is_closed:
                        stream.cancel()
                if not self._reads:
                    self._has_timer = False
                    return

    def leave_grpc(self) -> None:
        """A child would inherit a poller that lists these threads, and abort when it woke one."""
        with self._changed:
            self._forks += 1
            for stream in self._reads:
                stream.cancel()
            # A signal's handler may fork on a thread that is reading.
            me, until = threading.get_ident(), time.monotonic() + FORK_PATIENCE
            while self._callers.keys() - {me} or any(
                it.thread != me for it in self._reads.values()
            ):
                end_idle_streams()
                # Every other call is held back meanwhile, and renewals of leases among them.
                for thread, interrupt in self._callers.copy().items():
                    if interrupt and thread != me and time.monotonic() > until:
                        interrupt()
                self._changed.wait(LONGEST_SILENCE / 50)
        end_streams()

    def go_on(self) -> None:
        with self._changed:
            self._forks -= 1
            self._changed.notify_all()


READERS = Readers()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=READERS.leave_grpc, after_in_parent=READERS.go_on, after_in_child=READERS.reset
    )
