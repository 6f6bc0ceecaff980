"""The change feed."""

import contextlib
import time
from collections.abc import Iterator

import grpc

from ._gateways import SHORTEST_PAUSE, Gateways
from ._requests import build
from .v1 import namespace_pb2 as pb

# A stream is opened afresh this often, which is how a frozen gateway is found out.
STREAM_LIFE = 5.0


class Watch:
    """Iterating gives each change at or below a path once, in log order.

    `position` is past every change that has been given, and before all others. After any error but
    `Trimmed` nothing is lost, and it may be iterated again.
    """

    def __init__(self, gateways: Gateways, path: str, after: int | None, timeout: float):
        self._gateways, self._path, self._timeout = gateways, path, timeout
        self.position: int = self._open(build(pb.WatchRequest, path=path, after=after)).position

    def __iter__(self) -> Iterator[pb.Change]:
        while True:
            request = build(pb.WatchRequest, path=self._path, after=self.position)
            # This finds a gateway that works, or the reason why the last stream ended.
            self._open(request)
            with contextlib.suppress(grpc.RpcError):
                for response in self._gateways.current().stub.Watch(request, timeout=STREAM_LIFE):
                    for change in response.changes:
                        self.position = change.position
                        yield change
                    self.position = response.position
            time.sleep(SHORTEST_PAUSE)

    def _open(self, request: pb.WatchRequest) -> pb.WatchResponse:
        return self._gateways.call("Watch", request, time.monotonic() + self._timeout)
