"""Many calls on one stream of calls.proto, which spreads gRPC's cost over them."""

import atexit
import itertools
import math
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from operator import attrgetter
from queue import SimpleQueue
from typing import TYPE_CHECKING, Any

import grpc

from ._process import this_process
from .v1 import calls_pb2 as pb
from .v1.calls_pb2_grpc import CallsStub

if TYPE_CHECKING:
    from ._gateways import Cluster

# A message takes no more calls once it has this much, and a larger request goes by itself. Together
# they stay within the limits of calls.proto.
FULL_MESSAGE_BYTES = 24 << 10
# A call takes at most this much beside its request.
CALL_OVERHEAD_BYTES = 48
# Deadlines are checked this often, which costs far less than a timer for each call.
EXPIRY_PERIOD = 0.02
# A stream has threads, so it ends when it has been idle for this long. One that has been refused is
# not asked for again within the same time.
IDLE_TIMEOUT = 1.0
# A fork waits this long for the answers to calls. Their callers then send them again.
FORK_PATIENCE = 1.0
# A call with this many seconds left is sent without a timeout.
FOREVER = 1e6


class SharedCall:
    """`wake` is called with it once it has finished, on any thread, and releases `waiter`."""

    __slots__ = ("deadline", "may_have_run", "method", "outcome", "request", "waiter", "wake")

    def __init__(
        self,
        method: str,
        request: bytes,
        deadline: float,
        wake: Callable[[list["SharedCall"]], None],
        waiter: Any,
    ):
        self.method, self.request, self.deadline = method, request, deadline
        self.wake, self.waiter = wake, waiter
        self.may_have_run = False
        # The encoded response, or else the failure.
        self.outcome: bytes | pb.Outcome | None = None


class SharedStream:
    """Whoever takes a call out of `_unanswered` finishes it."""

    def __init__(self, channel: grpc.Channel, cluster: "Cluster"):
        self._cluster, self._process = cluster, this_process()
        # The gateway's log, once it has named one.
        self.log = ""
        # It may be replaced from this time on.
        self.obsolete_at = math.inf
        self._lock, self._ended, self._last_id = threading.Lock(), threading.Event(), 0
        self._unanswered: dict[int, SharedCall] = {}
        self._queued: deque[int] = deque()
        # The sender waits here for True, which says that calls are queued, or for False to end.
        self._signals: SimpleQueue[bool] = SimpleQueue()
        self._is_accepted = False
        self._responses = CallsStub(channel).Share(self._requests(), metadata=cluster.headers())
        self._threads = [
            threading.Thread(target=work, name="gridlog's shared stream", daemon=True)
            for work in [self._receive, self._expire]
        ]
        try:
            for thread in self._threads:
                thread.start()
        except RuntimeError:
            self._end(has_answered_all=False)
            raise
        _STREAMS.add(self)

    def add(self, calls: list[SharedCall]) -> None:
        """A call finishes at once, without having run, if it is too large or the stream has ended."""
        fitting = [call for call in calls if len(call.request) <= FULL_MESSAGE_BYTES]
        with self._lock:
            if self._ended.is_set():
                fitting = []
            if not self._queued and self._is_accepted:
                self._signals.put(True)
            numbers = range(self._last_id + 1, self._last_id + 1 + len(fitting))
            self._unanswered.update(zip(numbers, fitting, strict=True))
            self._queued.extend(numbers)
            self._last_id += len(fitting)
        if len(fitting) < len(calls):
            taken = set(fitting)
            _wake([call for call in calls if call not in taken])

    def end_if_idle(self, but_for: str = "") -> bool:
        """Calls of the method `but_for` do not count. Their callers send them again."""
        with self._lock:
            if any(call.method != but_for for call in self._unanswered.values()):
                return False
            self._ended.set()
        self._responses.cancel()
        return True

    def take_no_more_calls(self) -> None:
        with self._lock:
            self._ended.set()

    def end_by(self, until: float) -> None:
        """Its calls have until then to finish."""
        while not self.end_if_idle(but_for="Read") and time.monotonic() < until:
            time.sleep(EXPIRY_PERIOD / 10)
        self._responses.cancel()

    def _requests(self) -> Iterator[pb.Requests]:
        """It never waits for more calls. A message has those that came while the last was sent."""
        while self._signals.get():
            while (requests := self._take_queued()).calls:
                yield requests

    def _take_queued(self) -> pb.Requests:
        requests, now, size = pb.Requests(log=self._cluster.log()), time.monotonic(), 0
        add = requests.calls.add
        with self._lock:
            while self._queued and size < FULL_MESSAGE_BYTES:
                if call := self._unanswered.get(number := self._queued.popleft()):
                    call.may_have_run = True
                    size += CALL_OVERHEAD_BYTES + len(call.request)
                    left = call.deadline - now
                    timeout_ms = 1 if left < 0.001 else int(left * 1000) if left < FOREVER else 0
                    add(id=number, method=call.method, request=call.request, timeout_ms=timeout_ms)
        return requests

    def _receive(self) -> None:
        has_answered_all = False
        try:
            # Nothing is sent before this, so a refusal leaves no call in doubt.
            is_open = next(self._responses, None) is not None
            if is_open and self._cluster.is_named_by(self._responses.initial_metadata()):
                with self._lock:
                    self._is_accepted = True
                self._signals.put(True)
                for responses in self._responses:
                    self._take(responses)
                # A gateway that ends the stream without an error has answered all that it ran.
                has_answered_all = True
        except grpc.RpcError:
            pass  # Each call goes on to a unary call or a health check, which tells what is wrong.
        finally:
            self._end(has_answered_all)

    def _take(self, responses: pb.Responses) -> None:
        self.log, finished = responses.log, []
        for advice in responses.anchors:
            self._cluster.anchors.learn(advice)
        with self._lock:
            for outcome in responses.outcomes:
                if call := self._unanswered.pop(outcome.id, None):
                    call.outcome = outcome if outcome.error else outcome.response
                    finished.append(call)
        _wake(finished)

    def _end(self, has_answered_all: bool) -> None:
        with self._lock:
            self._ended.set()
            finished, self._unanswered = list(self._unanswered.values()), {}
        self.obsolete_at = time.monotonic() + (0 if self._is_accepted else IDLE_TIMEOUT)
        self._signals.put(False)
        self._responses.cancel()
        for call in finished:
            call.may_have_run &= not has_answered_all
        _wake(finished)

    def _expire(self) -> None:
        last_id, used_at = 0, time.monotonic()
        while not self._ended.wait(EXPIRY_PERIOD):
            now = time.monotonic()
            with self._lock:
                late = [number for number, it in self._unanswered.items() if it.deadline <= now]
                finished = [self._unanswered.pop(number) for number in late]
            _wake(finished)
            if last_id != self._last_id or self._unanswered:
                last_id, used_at = self._last_id, now
            elif now - used_at > IDLE_TIMEOUT:
                self.end_if_idle()


def _wake(finished: list[SharedCall]) -> None:
    for wake, calls in itertools.groupby(finished, attrgetter("wake")):
        wake(list(calls))


_STREAMS: weakref.WeakSet[SharedStream] = weakref.WeakSet()


@atexit.register
def end_idle_streams() -> None:
    """A program that only follows streams can then fork or exit with no thread inside gRPC."""
    for stream in _STREAMS.copy():
        if stream._process == this_process() and stream.end_if_idle(but_for="Read"):
            for thread in stream._threads:
                thread.join()


def end_streams() -> None:
    """The same for a fork, which must also end the streams that have calls of an event loop."""
    streams = [it for it in _STREAMS.copy() if it._process == this_process()]
    until = time.monotonic() + FORK_PATIENCE
    for stream in streams:
        stream.take_no_more_calls()
    for stream in streams:
        stream.end_by(until)
        for thread in stream._threads:
            thread.join()
