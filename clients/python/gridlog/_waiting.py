"""The two ways to wait: by blocking a thread, or in asyncio.

Operations and their retries are written once, as coroutines. With `BLOCKING` they never suspend, so
`finish` runs one without an event loop.
"""

import asyncio
import contextlib
import functools
import inspect
import time
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Any, Concatenate, ParamSpec, TypeVar

from google.protobuf.message import Message

from . import errors
from ._shared import SharedCall, SharedStream

if TYPE_CHECKING:
    from ._gateways import Gateway, Link

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")
# Blocks until it has succeeded, or until the deadline that it is given.
Preparation = Callable[[float], object]
# The calls that one turn of a loop makes to one gateway. They join its stream together.
Gathered = tuple["Link", SharedStream, list[SharedCall]]
# Makes a call, with its retries, until the deadline that it is given.
Calling = Callable[["InLoop", str, Message, float], Awaitable[Any]]

# Further calls wait for their turn. A loop that began many more at once would not get to their answers
# before their attempts timed out, and would then spend all its time on retries.
CALLS_IN_FLIGHT = 1024
# If none of them ends for this long, they are waiting for the cluster, and no longer hold up others.
STALL = 0.1
# After so many stalls with no success between them, the whole cluster has probably stalled. Each further
# stall then lets only a few calls begin, to find out whether some part of it serves.
FULL_STALLS = 3
CALLS_AFTER_A_LONG_STALL = 16
# Tasks are woken so many at a time. A thousand handles at once would start several collections of
# garbage, each of which looks at every call in flight.
WOKEN_TOGETHER = 128
# While an import waits for its answer, its gateway is asked this often whether it is alive.
IMPORT_PROBING_PERIOD = 1.0


def finish(coroutine: Coroutine[Any, Any, Result]) -> Result:
    try:
        coroutine.send(None)
    except StopIteration as end:
        return end.value
    raise AssertionError("a blocking call has tried to suspend")


def blocking(
    operation: Callable[Concatenate[Any, Arguments], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate[Any, Arguments], Result]:
    """Makes a method that blocks from a coroutine method of the object's `_operations`."""
    # It runs at once, and so needs no snapshots of its arguments.
    operation = inspect.unwrap(operation)

    @functools.wraps(operation)
    def method(self: Any, /, *args: Arguments.args, **options: Arguments.kwargs) -> Result:
        return finish(operation(self._operations, *args, **options))

    return method


def on_own_thread(
    work: Callable[Arguments, Result], *args: Arguments.args, **options: Arguments.kwargs
) -> asyncio.Future[Result]:
    """In a pool it could wait behind calls that are waiting for a dead shard."""
    thread = ThreadPoolExecutor(1)
    try:
        return asyncio.wrap_future(thread.submit(work, *args, **options))
    finally:
        thread.shutdown(wait=False)


class Blocking:
    async def attempt(
        self, gateway: "Gateway", method: str, request: Message, deadline: float
    ) -> Any:
        return gateway.attempt(method, request, deadline)

    async def prepare(self, work: Preparation, deadline: float) -> None:
        work(deadline)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 - there is no loop to hold up.


BLOCKING = Blocking()


class InLoop:
    """Calls share the gateway's stream. The rare steps that must block run on other threads."""

    def __init__(self, loop: asyncio.AbstractEventLoop):
        self.loop, self._wake = loop, functools.partial(_wake, loop)
        # For preparations alone. Large calls that wait for a dead shard may fill the loop's own pool.
        self._threads = ThreadPoolExecutor()
        # Watches that are slow to open would fill the loop's pool too. A pool, unlike a thread for
        # each, keeps them below a connection's limit on streams.
        self.watch_openers = ThreadPoolExecutor()
        self._preparing: dict[Preparation, asyncio.Future[object]] = {}
        self._gathered: dict[Gateway, Gathered] = {}
        # The turns of the calls that count as in flight, and of those that wait.
        self._running: set[object] = set()
        self._queued: deque[asyncio.Future[None]] = deque()
        self._ended_calls, self._looks_for_stall = 0, False
        self._stalls_since_success = 0

    async def in_turn(self, call: Calling, method: str, request: Message, timeout: float) -> Any:
        turn = object()
        try:
            if len(self._running) < CALLS_IN_FLIGHT:
                self._running.add(turn)
            else:
                await (turn := self._queue())
            answer = await call(self, method, request, time.monotonic() + timeout)
            self._stalls_since_success = 0
            return answer
        finally:
            self._running.discard(turn)
            self._ended_calls += 1
            if self._queued:
                self._give_turns()

    def _queue(self) -> asyncio.Future[None]:
        self._queued.append(turn := self.loop.create_future())
        if not self._looks_for_stall:
            self._look_for_stall(None)
        return turn

    def _give_turns(self) -> None:
        while self._queued and len(self._running) < CALLS_IN_FLIGHT:
            if not (turn := self._queued.popleft()).cancelled():
                self._running.add(turn)
                turn.set_result(None)

    def _look_for_stall(self, ended_before: int | None) -> None:
        if self._ended_calls == ended_before:
            self._stalls_since_success += 1
            if self._stalls_since_success <= FULL_STALLS:
                self._running.clear()
            else:
                # The newest go first, since they are the least likely to be like those that are stuck.
                self._queued.rotate(CALLS_AFTER_A_LONG_STALL)
                self._running = set(list(self._running)[CALLS_AFTER_A_LONG_STALL:])
            self._give_turns()
        self._looks_for_stall = bool(self._queued)
        if self._queued:
            self.loop.call_later(STALL, self._look_for_stall, self._ended_calls)

    async def attempt(
        self, gateway: "Gateway", method: str, request: Message, deadline: float
    ) -> Any:
        link, stream, calls = self._gathered.get(gateway) or await self._gather(gateway, deadline)
        done: asyncio.Future[None] = asyncio.Future(loop=self.loop)
        call = SharedCall(method, request.SerializeToString(), deadline, self._wake, done)
        calls.append(call)
        try:
            # An import has all the time that is left.
            while (
                method == "Import"
                and (await asyncio.wait([done], timeout=IMPORT_PROBING_PERIOD))[1]
            ):
                await self._give_up_if_frozen(gateway, deadline)
            await done
        except asyncio.CancelledError:
            call.wake = functools.partial(_leave_if_silent, gateway)
            raise
        if call.may_have_run:
            return gateway.conclude(link, stream, call)
        if time.monotonic() >= deadline:
            raise errors.Unavailable("there was no time left to send it")
        return await asyncio.to_thread(gateway.attempt, method, request, deadline)

    async def _give_up_if_frozen(self, gateway: "Gateway", deadline: float) -> None:
        # At the deadline the stream ends the call, and says whether it was sent.
        with contextlib.suppress(errors.Unavailable):
            await self.prepare(gateway.give_up_if_frozen, deadline)

    async def _gather(self, gateway: "Gateway", deadline: float) -> Gathered:
        link = gateway.checked_link()
        # A check counts even if another call has failed since. Those of a dead shard fail all the time.
        while not link or gateway.may_be_revoked(link):
            link = await self.prepare(gateway.check_for_all, deadline)
        if gateway not in self._gathered:
            self._gathered[gateway] = link, gateway.stream_on(link), []
            self.loop.call_soon(self._send_gathered, gateway)
        return self._gathered[gateway]

    def _send_gathered(self, gateway: "Gateway") -> None:
        _, stream, calls = self._gathered.pop(gateway)
        stream.add(calls)

    async def prepare(self, work: Preparation, deadline: float) -> Any:
        """Tasks that need the same work share one run of it, which has the first one's deadline."""
        running = self._preparing.get(work)
        if not running or running.done():
            running = self._preparing[work] = self.loop.run_in_executor(
                self._threads, work, deadline
            )
            # Otherwise asyncio would log a failure for which no task has waited long enough.
            running.add_done_callback(asyncio.Future.exception)
        await asyncio.wait([running], timeout=deadline - time.monotonic())
        if not running.done():
            raise errors.Unavailable("no gateway was ready in time")
        if isinstance(failure := running.exception(), errors.Error):
            raise type(failure)(*failure.args) from failure
        return running.result()

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)


def _wake(loop: asyncio.AbstractEventLoop, calls: list[SharedCall]) -> None:
    # The loop may have been closed since.
    with contextlib.suppress(RuntimeError):
        loop.call_soon_threadsafe(_resume, loop, calls)


def _leave_if_silent(gateway: "Gateway", cancelled: list[SharedCall]) -> None:
    for call in cancelled:
        if call.outcome is None and time.monotonic() >= call.deadline:
            gateway.leave(call.deadline)


def _resume(loop: asyncio.AbstractEventLoop, calls: list[SharedCall]) -> None:
    for call in calls[:WOKEN_TOGETHER]:
        if not call.waiter.cancelled():
            call.waiter.set_result(None)
    if rest := calls[WOKEN_TOGETHER:]:
        loop.call_soon(_resume, loop, rest)


Waiting = Blocking | InLoop
