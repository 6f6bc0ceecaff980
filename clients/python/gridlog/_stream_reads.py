"""Asking for a stream's records, in pages that the link to the gateway can carry."""

import time

from . import errors
from ._gateways import FIRST_PATIENCE
from ._requests import Send, build
from .v1 import streams_pb2 as pb

FULL_PAGE_BYTES = 1 << 20
SMALLEST_PAGE_BYTES = 16 << 10
# A page always has its first record, so only time can get a large one over a thin link.
LARGE_RECORD_PATIENCE = 60.0


def ease(request: pb.ReadRequest, was_slow: bool) -> None:
    """Changes a request whose attempt has failed, so that the next is likelier to end in time."""
    # Forks could keep a long poll that began anew from ever ending.
    request.wait = False
    if was_slow:
        request.max_bytes = max(request.max_bytes // 8, SMALLEST_PAGE_BYTES)


class Cursor:
    """What one iterator carries from each read to the next."""

    def __init__(self, read: Send, stream: str, position: int | None):
        self._read, self._stream, self.position = read, stream, position
        self._last_delete: int | None = None
        self._max_bytes = FULL_PAGE_BYTES

    async def read(self) -> pb.ReadResponse:
        return await self._advance(self._request(wait=False))

    async def wait(self) -> pb.ReadResponse:
        """As `read`, but it waits briefly for a record, and the stream need not exist."""
        while True:
            request = self._request(wait=True)
            try:
                return await self._advance(request)
            except (errors.NotFound, errors.Trimmed):
                # A retry has lost its wait, and `last_delete` counts only with one. So it may get
                # these of a stream that has yet to be made, or was made above a forgotten one.
                if request.wait:
                    raise

    def _request(self, *, wait: bool) -> pb.ReadRequest:
        return build(
            pb.ReadRequest,
            stream=self._stream,
            position=self.position,
            wait=wait,
            last_delete=self._last_delete,
            max_bytes=self._max_bytes,
        )

    async def _advance(self, request: pb.ReadRequest) -> pb.ReadResponse:
        began = time.monotonic()
        try:
            page: pb.ReadResponse = await self._read("Read", request)
        finally:
            self._max_bytes = request.max_bytes
        if time.monotonic() - began < FIRST_PATIENCE / 2:
            self._max_bytes = min(2 * self._max_bytes, FULL_PAGE_BYTES)
        self.position = page.first + len(page.records)
        self._last_delete = page.last_delete if page.HasField("last_delete") else None
        return page
