"""A named sequence of records, in a cluster of the state machine `stream`."""

from collections.abc import Iterable, Iterator

from . import errors
from ._operations import Operations
from ._pages import AsyncItems, Items
from ._requests import MAX_REQUEST_BYTES, Send, build
from ._snapshots import with_snapshots
from ._stream_reads import Cursor
from ._waiting import blocking
from .v1 import streams_pb2 as pb


class AsyncStream:
    """Made by `AsyncClient.stream`. It is like `Stream`, but each operation is awaited."""

    def __init__(self, name: str, operations: Operations):
        self.name, self._read, self._write = name, operations._read, operations._write

    @with_snapshots
    async def append(self, records: Iterable[bytes], *, if_end: int | None = None) -> range:
        """Adds all the records at consecutive positions, or none, and returns the positions.

        With `if_end`, it raises `EndMismatch` unless the stream ends at that position. Appends
        in flight together may take effect in any order. For speed, give each many records.
        """
        records = list(records)
        if not all(isinstance(it, bytes) for it in records):
            raise errors.Invalid("give a list of records, each of which is bytes")
        if sum(map(len, records)) + 2 * len(records) > MAX_REQUEST_BYTES:
            raise errors.TooLarge("one append may have at most 255.5 KiB")
        request = build(pb.AppendRequest, stream=self.name, records=records, if_end=if_end)
        first = (await self._write("Append", request)).first
        return range(first, first + len(records))

    def read(self, position: int | None = None) -> AsyncItems[tuple[int, bytes]]:
        """Each position and record, from `position` or the oldest, up to the present end."""
        cursor, end = Cursor(self._read, self.name, position), None

        async def fetch() -> tuple[Iterable[tuple[int, bytes]], bool]:
            nonlocal end
            page = await cursor.read()
            end = page.end if end is None else end
            return zip(range(page.first, end), page.records), page.first + len(page.records) < end

        return AsyncItems(fetch)

    def follow(self, position: int | None = None) -> AsyncItems[tuple[int, bytes]]:
        """As `read`, but it waits for new records, and for the stream to be made.

        It never ends. After an error or a cancelled wait, it goes on from where it was.
        """
        cursor = Cursor(self._read, self.name, position)

        async def fetch() -> tuple[Iterable[tuple[int, bytes]], bool]:
            page = await cursor.wait()
            return enumerate(page.records, page.first), True

        return AsyncItems(fetch)

    async def trim(self, before: int) -> pb.StreamInfo:
        """Drops the records before a position for good."""
        return await self._write("Trim", build(pb.TrimRequest, stream=self.name, before=before))

    async def retain(
        self, *, max_bytes: int | None = None, trim_when_full: bool | None = None
    ) -> pb.StreamInfo:
        """Changes what is given of how much the stream keeps, and makes it if it is new.

        A full stream refuses appends, or with `trim_when_full` drops its oldest records, whether or
        not anybody has read them.
        """
        request = build(
            pb.RetainRequest, stream=self.name, max_bytes=max_bytes, trim_when_full=trim_when_full
        )
        return await self._write("Retain", request)

    async def info(self) -> pb.StreamInfo:
        """Where the stream begins and ends, and how much it keeps."""
        return await self._read("Info", build(pb.InfoRequest, stream=self.name))

    async def delete(self, *, if_end: int | None = None) -> None:
        """Drops its records and retention for good, or with `if_end` only if it ends there.

        If the stream is made again, its positions go on from where it ended.
        """
        request = build(pb.DeleteStreamRequest, stream=self.name, if_end=if_end)
        await self._write("DeleteStream", request)


class Stream:
    """Made by `Client.stream`. Positions count up from 0, and the first append makes the stream."""

    def __init__(self, operations: AsyncStream):
        self.name, self._operations = operations.name, operations

    append = blocking(AsyncStream.append)
    trim = blocking(AsyncStream.trim)
    retain = blocking(AsyncStream.retain)
    info = blocking(AsyncStream.info)
    delete = blocking(AsyncStream.delete)

    def read(self, position: int | None = None) -> Iterator[tuple[int, bytes]]:
        """Each position and record, from `position` or the oldest, up to the present end."""
        return Items(self._operations.read(position))

    def follow(self, position: int | None = None) -> Iterator[tuple[int, bytes]]:
        """As `read`, but it waits for new records, and for the stream to be made.

        It never ends. After an error, it goes on from where it was.
        """
        return Items(self._operations.follow(position))


async def list_streams(top: str, read: Send) -> dict[str, pb.StreamInfo]:
    found: dict[str, pb.StreamInfo] = {}
    next_page = b""
    while True:
        page = await read("ListStreams", build(pb.ListStreamsRequest, stream=top, page=next_page))
        found.update(page.streams)
        if not (next_page := page.next_page):
            return dict(sorted(found.items()))
