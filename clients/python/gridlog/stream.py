"""A named sequence of records, in a cluster of the state machine `stream`."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from google.protobuf.message import Message

from . import errors
from ._requests import MAX_REQUEST_BYTES, build
from .v1 import streams_pb2 as pb

Send = Callable[[str, Message], Any]


class Stream:
    """Made by `Client.stream`. Positions count up from 0, and the first append makes the stream."""

    def __init__(self, name: str, read: Send, write: Send):
        self.name, self._read, self._write = name, read, write

    def append(self, records: Iterable[bytes], *, if_end: int | None = None) -> range:
        """Adds all the records at consecutive positions, or none, and returns the positions.

        With `if_end`, it raises `EndMismatch` unless the first record gets that position. Appends
        in flight together may take effect in any order. For speed, give each many records.
        """
        records = list(records)
        if not all(isinstance(it, bytes) for it in records):
            raise errors.Invalid("give a list of records, each of which is bytes")
        if sum(map(len, records)) + 2 * len(records) > MAX_REQUEST_BYTES:
            raise errors.TooLarge("one append may have at most 255.5 KiB")
        request = build(pb.AppendRequest, stream=self.name, records=records, if_end=if_end)
        first = self._write("Append", request).first
        return range(first, first + len(records))

    def read(self, position: int | None = None) -> Iterator[tuple[int, bytes]]:
        """Each position and record, from `position` or the oldest, up to the present end."""
        page = self._page(position, wait=False)
        end = page.end
        while True:
            yield from zip(range(page.first, end), page.records)
            if (position := page.first + len(page.records)) >= end:
                return
            page = self._page(position, wait=False)

    def follow(self, position: int | None = None) -> Iterator[tuple[int, bytes]]:
        """As `read`, but it waits for new records, and for the stream to be made.

        It ends only with an error. To go on then, follow from after the last record you have had.
        """
        while True:
            page = self._page(position, wait=True)
            yield from enumerate(page.records, page.first)
            position = page.first + len(page.records)

    def trim(self, before: int) -> pb.StreamInfo:
        """Drops the records before a position for good."""
        return self._write("Trim", build(pb.TrimRequest, stream=self.name, before=before))

    def retain(
        self, *, max_bytes: int | None = None, trim_when_full: bool | None = None
    ) -> pb.StreamInfo:
        """Changes what is given of how much the stream keeps, and makes it if it is new.

        A full stream refuses appends, or with `trim_when_full` drops its oldest records, whether or
        not anybody has read them.
        """
        request = build(
            pb.RetainRequest, stream=self.name, max_bytes=max_bytes, trim_when_full=trim_when_full
        )
        return self._write("Retain", request)

    def info(self) -> pb.StreamInfo:
        """Where the stream begins and ends, and how much it keeps."""
        return self._read("Info", build(pb.InfoRequest, stream=self.name))

    def delete(self, *, if_end: int | None = None) -> None:
        """Drops its records and retention for good, or with `if_end` only if it ends there.

        If the stream is made again, its positions go on from where it ended.
        """
        self._write("DeleteStream", build(pb.DeleteStreamRequest, stream=self.name, if_end=if_end))

    def _page(self, position: int | None, *, wait: bool) -> pb.ReadResponse:
        request = build(pb.ReadRequest, stream=self.name, position=position, wait=wait)
        return self._read("Read", request)


def list_streams(top: str, read: Send) -> dict[str, pb.StreamInfo]:
    found: dict[str, pb.StreamInfo] = {}
    next_page = b""
    while True:
        page = read("ListStreams", build(pb.ListStreamsRequest, stream=top, page=next_page))
        found.update(page.streams)
        if not (next_page := page.next_page):
            return dict(sorted(found.items()))
