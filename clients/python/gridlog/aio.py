"""The client for asyncio."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from typing import Self

from ._operations import Operations
from ._requests import build
from ._tls import Tls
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

    async def close(self) -> None:
        await asyncio.to_thread(self.blocking.close)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def list(
        self, path: str, *, after: str | None = None, full: bool = False
    ) -> AsyncIterator[pb.Entry]:
        """A directory's entries in byte order. Each page of up to 1,000 is a read of its own."""
        while True:
            page = await self.list_page(path, after=after, full=full)
            for entry in page.entries:
                yield entry
            if not page.more:
                return
            after = page.entries[-1].name

    async def trash(self, volume: str, *, after: int | None = None) -> AsyncIterator[pb.TrashEntry]:
        """What can be brought back, in the order of the IDs."""
        while True:
            request = build(pb.TrashListRequest, path=volume, after=after)
            page = await self._read("TrashList", request)
            for entry in page.entries:
                yield entry
            if not page.more:
                return
            after = page.entries[-1].id

    async def watch(self, path: str, *, after: int | None = None) -> AsyncWatch:
        """Follows the changes at or below `path`, after a position or else from now."""
        return AsyncWatch(await asyncio.to_thread(self.blocking.watch, path, after=after))

    def stream(self, name: str) -> AsyncStream:
        """Names a stream, in a cluster of the state machine `stream`. It need not exist yet."""
        return AsyncStream(name, self)

    async def streams(self, top: str = "") -> dict[str, StreamInfo]:
        """The stream `top` and those whose names begin with that and a `/`, or else all streams."""
        return await list_streams(top, self._read)

    async def lease(self, path: str, ttl: float, *, if_id: int | None = None) -> Lease:
        """As `Client.lease`. To release it without blocking, use `async with await files.lease()`."""
        taking = asyncio.create_task(asyncio.to_thread(self.blocking.lease, path, ttl, if_id=if_id))
        try:
            return await asyncio.shield(taking)
        except asyncio.CancelledError:
            taking.add_done_callback(_let_run_out)
            raise


def _let_run_out(taking: asyncio.Task[Lease]) -> None:
    """A lease that nobody has been given must not be renewed for ever."""
    if not taking.cancelled() and not taking.exception():
        taking.result()._released.set()
