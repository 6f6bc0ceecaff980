"""Many calls at once, from a program that has neither threads nor asyncio."""

import asyncio
import inspect
import math
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from . import errors
from ._bulk_reads import Planned, noted
from ._gateways import PASSING
from ._operations import Operations
from ._snapshots import snapshot, snapshots
from ._waiting import CALLS_IN_FLIGHT

# Makes what calls it can, fills in their answers, and returns the indexes of the others.
Shortcut = Callable[[list[Planned], list[Any]], list[int]]
NO_OPTIONS: dict[str, Any] = {}


class Batch:
    """Made by `Client.batch`. It has the client's methods that make one call, such as `stat`.

    Each only notes its call, and `run` makes them all. A batch is no transaction: its calls succeed
    or fail one by one, and may take effect in any order.
    """

    def __init__(self, operations: Operations, shortcut: Shortcut):
        self._operations, self._shortcut = operations, shortcut
        self._planned: list[Planned] = []
        # When a call of the present run last had an answer.
        self._answered_at = -math.inf
        # When the calls that had not begun were reordered by `_interleave`.
        self._interleaved_at = math.inf

    def __getattr__(self, name: str) -> Callable[..., None]:
        operation = getattr(Operations, name, None)
        if name.startswith("_") or not inspect.iscoroutinefunction(operation):
            raise AttributeError(f"a batch has no operation {name!r}")

        def plan(*args: Any, **options: Any) -> None:
            options = snapshot(options) if options else NO_OPTIONS
            self._planned.append((operation, snapshots(args), options))

        setattr(self, name, plan)
        return plan

    def run(self, *, return_errors: bool = False) -> list[Any]:
        """Returns each call's answer, in the order in which they were noted, and empties the batch.

        If any fail, it raises an `ExceptionGroup` once all have ended. With `return_errors`, each
        exception takes its answer's place instead. Once calls run out of time and none is answered,
        it tries a sample of the rest. If those fare no better, the others fail as `Unavailable`.
        """
        planned, self._planned, self._answered_at = self._planned, [], -math.inf
        answers: list[Any] = [None] * len(planned)
        calls = deque((index, planned[index]) for index in self._shortcut(planned, answers))
        self._interleaved_at = math.inf
        if len(calls) < len(planned):
            self._answered_at = time.monotonic()

        async def make_all() -> None:
            workers = range(min(len(calls), CALLS_IN_FLIGHT))
            await asyncio.gather(*(self._make(calls, answers) for _ in workers))

        if calls:
            _run_in_new_loop(make_all)
        cause = next((it for it in answers if isinstance(it, PASSING)), None) if calls else None
        for index, _ in calls:
            answers[index] = errors.Unavailable(f"not sent, after: {cause}")
        if not return_errors and (failed := [it for it in answers if isinstance(it, Exception)]):
            raise ExceptionGroup(f"{len(failed)} of {len(answers)} calls have failed", failed)
        return answers

    async def _make(self, calls: deque[tuple[int, Planned]], answers: list[Any]) -> None:
        while calls:
            index, (operation, args, options) = calls.popleft()
            began = time.monotonic()
            try:
                answers[index] = await operation(self._operations, *args, **options)
            except Exception as error:  # noqa: BLE001 - the other calls' answers must not be lost.
                answers[index] = noted(error, index, operation)
            now = time.monotonic()
            if not isinstance(answers[index], PASSING):
                self._answered_at = now
            # An answer from shortly before it began counts too: it may have taken the last free worker.
            elif now - self._answered_at > 2 * (now - began):
                if began >= self._interleaved_at:
                    return
                if self._interleaved_at == math.inf:
                    self._interleaved_at = now
                    _interleave(calls)


def _interleave(calls: deque[tuple[int, Planned]]) -> None:
    """Makes each window of calls an even sample, since neighbours often need the same dead shard."""
    ordered, windows = list(calls), math.ceil(len(calls) / CALLS_IN_FLIGHT)
    calls.clear()
    for window in range(windows):
        calls.extend(ordered[window::windows])


def _run_in_new_loop(main: Callable[[], Any]) -> None:
    def run() -> None:
        with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
            runner.run(main())

    # A thread can run only one loop, and a notebook's has one already.
    if asyncio._get_running_loop():
        with ThreadPoolExecutor(1) as pool:
            pool.submit(run).result()
    else:
        run()
