"""The client for asyncio."""

import asyncio
import inspect
import time
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Self

from . import errors
from ._operations import Operations, require_finished
from ._snapshots import with_snapshots
from ._tls import Tls
from ._waiting import on_own_thread
from .client import Client
from .lease import Lease
from .stream import AsyncStream, list_streams
from .v1 import namespace_pb2 as pb
from .v1.streams_pb2 import StreamInfo
from .watch import AsyncWatch


class AsyncClient(Operations):
    """As `Client`, but each operation is awaited. A write whose task is cancelled may happen, once.

    `blocking` is a `Client` with the same session and connections.
    """

    def __init__(
        self,
        gateways: Sequence[str],
        *,
        tls: Tls | None = None,
        timeout: float = 10,
        cluster: str | None = None,
    ):
        self.blocking = it = Client(gateways, tls=tls, timeout=timeout, cluster=cluster)
        super().__init__(it._read_in_loop, it._write_in_loop, it._leased)
        # The calls of `lease` whose threads are still at work, perhaps after a cancellation.
        self._taking: set[asyncio.Future[Lease]] = set()

    async def close(self) -> None:
        await asyncio.to_thread(self.blocking.close)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    mkdir = with_snapshots(Operations.mkdir)
    create = with_snapshots(Operations.create)
    symlink = with_snapshots(Operations.symlink)
    set_attr = with_snapshots(Operations.set_attr)
    commit = with_snapshots(Operations.commit)
    import_entries = with_snapshots(Operations.import_entries)

    async def settle(self) -> None:
        """As `Client.settle`."""
        it = self.blocking
        deadline = time.monotonic() + it.timeout
        if self._taking and (await asyncio.wait(self._taking, timeout=it.timeout))[1]:
            raise errors.Unavailable("a lease is still being asked for")
        await it._sessions.settle(it._waiting_in_loop(), deadline)

    def list(
        self, path: str, *, after: str | None = None, full: bool = False
    ) -> AsyncIterator[pb.Entry]:
        """A directory's entries in byte order. Each page of up to 1,000 is a read of its own."""
        return self._list(path, after, full)

    def scan(
        self,
        path: str,
        *,
        start: str = "",
        prefix: str = "",
        limit: int | None = None,
        full: bool = False,
    ) -> AsyncIterator[pb.Entry]:
        """As `Client.scan`."""
        return self._scan(path, start, prefix, limit, full)

    def trash(self, volume: str, *, after: int | None = None) -> AsyncIterator[pb.TrashEntry]:
        """What can be brought back, in the order of the IDs."""
        return self._trash(volume, after)

    async def collect(
        self, volume: str, erase: Callable[[Sequence[pb.DeadFile]], object], *, min_age_s: int
    ) -> None:
        """As `Client.collect`. If `erase` is a coroutine function, it is awaited."""
        after = None
        while (page := await self.dead_page(volume, min_age_s=min_age_s, after=after)).entries:
            if inspect.isawaitable(erasing := erase(page.entries)):
                erasing = await erasing
            require_finished(erasing)
            await self.forget(volume, page.receipt)
            after = page.receipt

    async def watch(self, path: str, *, after: int | None = None) -> AsyncWatch:
        """Follows the changes at or below `path`, after a position or else from now."""
        openers = self.blocking._waiting_in_loop().watch_openers
        opening = openers.submit(self.blocking.watch, path, after=after)
        return AsyncWatch(await asyncio.wrap_future(opening))

    def stream(self, name: str) -> AsyncStream:
        """Names a stream, in a cluster of the state machine `stream`. It need not exist yet."""
        return AsyncStream(name, self)

    async def streams(self, top: str = "") -> dict[str, StreamInfo]:
        """The stream `top` and those whose names begin with that and a `/`, or else all streams."""
        return await list_streams(top, self._read)

    async def lease(self, path: str, ttl: float, *, if_id: int | None = None) -> Lease:
        """As `Client.lease`. To release it without blocking, use `async with await files.lease()`."""
        try:
            taking = on_own_thread(self.blocking.lease, path, ttl, if_id=if_id)
        except RuntimeError as error:
            raise errors.Unavailable(f"a lease needs a thread: {error}") from error
        self._taking.add(taking)
        taking.add_done_callback(self._taking.discard)
        try:
            return await asyncio.shield(taking)
        except asyncio.CancelledError:
            taking.add_done_callback(_let_run_out)
            raise


def _let_run_out(taking: asyncio.Future[Lease]) -> None:
    """A lease that nobody has been given must not be renewed for ever."""
    if not taking.cancelled() and not taking.exception():
        taking.result()._file.released.set()
