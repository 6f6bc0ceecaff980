"""The client whose calls block."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any, Self

from google.protobuf.message import Message

from ._bulk_reads import read_in_bulk
from ._failover import Gateways
from ._leased import LeasedByProcess
from ._operations import Operations, require_finished
from ._pages import Items
from ._sessions import Sessions
from ._tls import Tls
from ._waiting import BLOCKING, InLoop, finish
from ._waiting import blocking as _blocking
from .batch import Batch
from .lease import Lease
from .stream import AsyncStream, Stream, list_streams
from .v1 import namespace_pb2 as pb
from .v1.streams_pb2 import StreamInfo
from .watch import Watch


class Client:
    """Retries each call over all the gateways for `timeout` seconds. A write runs at most once.

    Threads may share a client. Calls in flight together may take effect in any order. A forked
    process may go on using it, and gets a session and connections of its own.

    It stays for good with one cluster: that of the first gateway that serves it, or else the one
    whose ID is given, as `cluster` in cluster.toml has it.
    """

    def __init__(
        self,
        gateways: Sequence[str],
        *,
        tls: Tls | None = None,
        timeout: float = 10,
        cluster: str | None = None,
    ):
        self.timeout = timeout
        self._gateways = Gateways(gateways, tls, cluster)
        self._sessions = Sessions(self._gateways)
        self._leased = LeasedByProcess()
        self._in_loop: InLoop | None = None
        # Bound once, since every call in flight would otherwise hold a copy.
        self._read_with, self._write_with = self._gateways.call_with, self._sessions.write_with

    def close(self) -> None:
        """Ends its session and its connections. Leases that have not been released run out."""
        self._sessions.close()
        self._gateways.close()

    def settle(self) -> None:
        """Once this has returned, no write that had failed or been cancelled before it can still run.

        So a read then shows whether it did. It first waits for the writes in flight, and sends nothing
        unless one is in doubt.
        """
        finish(self._sessions.settle(BLOCKING, time.monotonic() + self.timeout))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self.close()

    mkdir = _blocking(Operations.mkdir)
    create = _blocking(Operations.create)
    symlink = _blocking(Operations.symlink)
    set_attr = _blocking(Operations.set_attr)
    delete = _blocking(Operations.delete)
    rename = _blocking(Operations.rename)
    commit = _blocking(Operations.commit)
    import_entries = _blocking(Operations.import_entries)
    stat = _blocking(Operations.stat)
    set_quota = _blocking(Operations.set_quota)
    quota = _blocking(Operations.quota)
    set_trash = _blocking(Operations.set_trash)
    undelete = _blocking(Operations.undelete)
    set_collection = _blocking(Operations.set_collection)
    dead_page = _blocking(Operations.dead_page)
    forget = _blocking(Operations.forget)
    list_page = _blocking(Operations.list_page)
    scan_page = _blocking(Operations.scan_page)

    def list(
        self, path: str, *, after: str | None = None, full: bool = False
    ) -> Iterator[pb.Entry]:
        """A directory's entries in byte order. Each page of up to 1,000 is a read of its own."""
        return Items(self._operations._list(path, after, full))

    def scan(
        self,
        path: str,
        *,
        start: str = "",
        prefix: str = "",
        limit: int | None = None,
        full: bool = False,
    ) -> Iterator[pb.Entry]:
        """The entries of every `scan_page`: each directory before its own, and those in byte order.

        Each page is of its own moment, so a scan can miss a file that is renamed meanwhile. Never
        erase anything because it is not listed.
        """
        return Items(self._operations._scan(path, start, prefix, limit, full))

    def lease(self, path: str, ttl: float, *, if_id: int | None = None) -> Lease:
        """Takes the lease on a file for `ttl` seconds at a time, or raises `LeaseHeld`."""
        return Lease(self._sessions, self._leased.own(), path, ttl, self.timeout, if_id)

    def trash(self, volume: str, *, after: int | None = None) -> Iterator[pb.TrashEntry]:
        """What can be brought back, in the order of the IDs."""
        return Items(self._operations._trash(volume, after))

    def collect(
        self, volume: str, erase: Callable[[Sequence[pb.DeadFile]], object], *, min_age_s: int
    ) -> None:
        """Calls `erase` with each page of the files that have been dead for so long.

        It forgets a page once `erase` has returned, so a file comes again after any failure.
        """
        after = None
        while (page := self.dead_page(volume, min_age_s=min_age_s, after=after)).entries:
            require_finished(erase(page.entries))
            self.forget(volume, page.receipt)
            after = page.receipt

    def batch(self) -> Batch:
        """Collects calls, to make them all at once."""
        return Batch(
            Operations(self._read_in_loop, self._write_in_loop, self._leased),
            lambda planned, answers: read_in_bulk(self._gateways, self.timeout, planned, answers),
        )

    def watch(self, path: str, *, after: int | None = None) -> Watch:
        """Follows the changes at or below `path`, after a position or else from now."""
        return Watch(self._gateways, path, after, self.timeout)

    def stream(self, name: str) -> Stream:
        """Names a stream, in a cluster of the state machine `stream`. It need not exist yet."""
        return Stream(AsyncStream(name, self._operations))

    def streams(self, top: str = "") -> dict[str, StreamInfo]:
        """The stream `top` and those whose names begin with that and a `/`, or else all streams."""
        return finish(list_streams(top, self._operations._read))

    def _read(self, method: str, request):
        return self._gateways.call(method, request, time.monotonic() + self.timeout)

    def _write(self, method: str, request):
        return self._sessions.write(method, request, time.monotonic() + self.timeout)

    @property
    def _operations(self) -> Operations:
        async def read(method: str, request: Message) -> Any:
            return self._read(method, request)

        async def write(method: str, request: Message) -> Any:
            return self._write(method, request)

        return Operations(read, write, self._leased)

    def _read_in_loop(self, method: str, request: Message) -> Awaitable[Any]:
        return self._waiting_in_loop().in_turn(self._read_with, method, request, self.timeout)

    def _write_in_loop(self, method: str, request: Message) -> Awaitable[Any]:
        return self._waiting_in_loop().in_turn(self._write_with, method, request, self.timeout)

    def _waiting_in_loop(self) -> InLoop:
        loop, waiting = asyncio.get_running_loop(), self._in_loop
        if not waiting or waiting.loop is not loop:
            waiting = self._in_loop = InLoop(loop)
        return waiting
