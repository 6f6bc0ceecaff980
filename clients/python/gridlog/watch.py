"""The change feed."""

import asyncio
import contextlib
import random
import threading
import time
from collections.abc import AsyncIterator, Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

import grpc

from . import errors
from ._failover import Gateways
from ._gateways import LONGEST_PAUSE, PASSING, SHORTEST_PAUSE, Gateway
from ._process import this_process
from ._readers import LONGEST_SILENCE, READERS, Forked
from ._requests import build
from .v1 import namespace_pb2 as pb

# A thread passes over only this many in a row, since the interpreter waits for it before it exits.
MOST_HEARTBEATS = 3


class Watch:
    """Iterating gives each change at or below a path once, in log order.

    `position` is past every change that has been given, and before all others. After any error but
    `Trimmed` nothing is lost, and it may be iterated again.
    """

    def __init__(self, gateways: Gateways, path: str, after: int | None, timeout: float):
        self._gateways, self._path, self._timeout = gateways, path, timeout
        self.position: int = self._open(build(pb.WatchRequest, path=path, after=after)).position

    def __iter__(self) -> Iterator[pb.Change]:
        return Changes(self)

    def _all_responses(self) -> Generator[pb.WatchResponse, None, None]:
        """Those of one stream after another, each of which begins after `position`."""
        # When a stream first failed, since the cluster last answered one.
        failing_since, pause = None, SHORTEST_PAUSE
        heard_at = time.monotonic()
        while True:
            request = build(pb.WatchRequest, path=self._path, after=self.position)
            # This finds a gateway that works. It asks only a part of the cluster, so a stream can
            # fail where this succeeds.
            # Forks may end each stream before its gateway has been silent for long.
            is_silent = time.monotonic() - heard_at > LONGEST_SILENCE
            if failing_since or is_silent or not self._gateways.current().checked_link():
                self._open(request)
            gateway = self._gateways.current()
            try:
                with contextlib.closing(_responses(gateway, request)) as responses:
                    for index, response in enumerate(responses):
                        if index > 0 and not response.waiting:
                            failing_since, pause = None, SHORTEST_PAUSE
                        heard_at = time.monotonic()
                        yield response
            except Forked:
                continue
            except PASSING as error:
                self._gateways.leave(gateway)
                failing_since = failing_since or time.monotonic()
                if time.monotonic() - failing_since >= self._timeout:
                    if isinstance(error, errors.Unknown):
                        raise errors.Unavailable(str(error)) from error
                    raise
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, LONGEST_PAUSE)

    def _take(self, response: pb.WatchResponse) -> Iterator[pb.Change]:
        """Another iterator of this watch may have gone further than the response."""
        for change in response.changes:
            if change.position > self.position:
                self.position = change.position
                yield change
        self.position = max(self.position, response.position)

    def _open(self, request: pb.WatchRequest) -> pb.WatchResponse:
        return self._gateways.call("Watch", request, time.monotonic() + self._timeout)


class AsyncWatch:
    """Made by `AsyncClient.watch`. It is like `Watch`, for `async for`.

    Cancelling a task that waits for a change loses nothing.
    """

    def __init__(self, blocking: Watch):
        self._blocking = blocking

    @property
    def position(self) -> int:
        return self._blocking.position

    def __aiter__(self) -> AsyncIterator[pb.Change]:
        return AsyncChanges(Changes(self._blocking))


class Changes:
    """One iterator of a watch. Unlike a generator, it goes on after an error."""

    def __init__(self, watch: Watch):
        self._watch, self._responses = watch, watch._all_responses()
        self._ready: Iterator[pb.Change] = iter(())
        self._is_closed = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> pb.Change:
        if self._is_closed:
            raise StopIteration
        while (change := next(self._ready, None)) is None:
            self._ready = self._watch._take(self._next_response())
        return change

    def close(self) -> None:
        """Ends its stream, as dropping it does. It then gives no more changes."""
        self._responses.close()
        self._is_closed = True

    def _next_response(self) -> pb.WatchResponse:
        while (response := next(self._responses, None)) is None:
            self._responses = self._watch._all_responses()
        return response

    def _receive_changes(self, unwanted: threading.Event) -> Iterator[pb.Change]:
        """Passes over the responses that only move the position, so that they need not wake a loop."""
        for _ in range(MOST_HEARTBEATS):
            if (response := self._next_response()).changes or unwanted.is_set():
                break
            self._watch.position = max(self._watch.position, response.position)
        return self._watch._take(response)


class AsyncChanges:
    """The same for `async for`. If a wait is cancelled, the next one takes it up."""

    def __init__(self, blocking: Changes):
        # The loop's own pool has few threads, which idle watches would take up.
        self._blocking, self._thread = blocking, ThreadPoolExecutor(1)
        self._ready: Iterator[pb.Change] = iter(())
        self._receiving: Future[Iterator[pb.Change]] | None = None
        self._unwanted = threading.Event()
        self._is_closed = False

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> pb.Change:
        if self._is_closed:
            raise StopAsyncIteration
        while (change := next(self._ready, None)) is None:
            self._unwanted.clear()
            receive = self._blocking._receive_changes
            receiving = self._receiving or self._thread.submit(receive, self._unwanted)
            self._receiving = None
            try:
                self._ready = await asyncio.wrap_future(receiving)
            except asyncio.CancelledError:
                self._unwanted.set()
                self._receiving = None if receiving.cancel() else receiving
                raise
        return change

    async def aclose(self) -> None:
        self._is_closed = True
        self._thread.submit(self._blocking.close)


def _responses(gateway: Gateway, request: pb.WatchRequest) -> Iterator[pb.WatchResponse]:
    """One stream, for as long as its gateway speaks.

    It simply ends in a forked process, and once a name has been revoked that may be the gateway's.
    """
    try:
        stream, link = gateway.send("Watch", request, None)
    except ValueError as error:
        raise errors.Unavailable(f"{gateway.address}: {error}") from error
    process = this_process()
    try:
        while process == this_process():
            response = READERS.read(stream, gateway)
            if gateway.may_be_revoked(link):
                return
            if response is None:
                raise errors.Unavailable(f"{gateway.address} ended the watch")
            gateway.refuse_stranger(stream)
            yield response
    except grpc.RpcError as error:
        if not dict(error.trailing_metadata() or ()).get("gridlog-error"):
            gateway.retire(link)
        raise gateway.verdict(error) from error
    finally:
        if process == this_process():
            stream.cancel()
            # gRPC keeps a stream's memory until its end has been read.
            with contextlib.suppress(grpc.RpcError):
                list(stream)
