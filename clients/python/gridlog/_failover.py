"""Sending one request to one gateway after another."""

import contextlib
import random
import re
import threading
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import grpc
from google.protobuf.message import Message
from grpc_health.v1.health_pb2 import HealthCheckResponse

from . import errors
from ._gateways import (
    FIRST_PATIENCE,
    LONGEST_PAUSE,
    PASSING,
    SHORTEST_PAUSE,
    Closed,
    Cluster,
    Gateway,
)
from ._readers import READERS
from ._stream_reads import LARGE_RECORD_PATIENCE, SMALLEST_PAGE_BYTES, ease
from ._tls import Tls
from ._waiting import BLOCKING, Waiting, finish
from .v1.streams_pb2 import ReadRequest

# gRPC raises these for a channel that has been closed, and for a thread that cannot be started.
CANNOT_PROBE = (ValueError, RuntimeError)


class Gateways:
    def __init__(self, addresses: Sequence[str], tls: Tls | None, cluster: str | None):
        if isinstance(addresses, str) or not addresses:
            raise ValueError("give a list of one or more gateways, each as HOST:PORT")
        if cluster is not None and not re.fullmatch("[0-9a-fA-F]{1,16}", cluster):
            raise ValueError("give `cluster` as cluster.toml has it: up to 16 hexadecimal digits")
        self._cluster = Cluster(cluster and cluster.lower().zfill(16))
        self._all = [Gateway(address, tls, self._cluster, self) for address in addresses]
        self._current = 0
        self.anchors = self._cluster.anchors

    def close(self) -> None:
        for gateway in self._all:
            gateway.close()

    def current(self) -> Gateway:
        return self._all[self._current]

    def leave(self, gateway: Gateway, *, is_silent: bool = False) -> None:
        gateway.answering = False
        if gateway is not self.current():
            return
        self._current = (self._all.index(gateway) + 1) % len(self._all)
        if is_silent and len(self._all) > 2:
            # Without a thread, they are tried one by one.
            with contextlib.suppress(RuntimeError):
                arguments = gateway, self.current()
                threading.Thread(target=self._pass_over_silent, args=arguments).start()

    def _pass_over_silent(self, silent: Gateway, following: Gateway) -> None:
        """A silent gateway's neighbours in the list may be silent too."""
        with contextlib.suppress(*CANNOT_PROBE), READERS.calling():
            if (serving := self._next_serving(silent)) and following is self.current():
                self._current = self._all.index(serving)

    def can_replace_silent(self, gateway: Gateway) -> bool:
        """Whether this gateway is silent, while another serves."""
        with contextlib.suppress(*CANNOT_PROBE), READERS.calling():
            if len(self._all) > 1 and gateway.probe().code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                return self._next_serving(gateway) is not None
        return False

    def _next_serving(self, after: Gateway) -> Gateway | None:
        """Probes all the others at once, and takes the first in turn that serves.

        Taking the quickest could keep the client at those that pass a check and fail every call.
        """
        index = self._all.index(after)
        probes = {it: it.probe() for it in self._all[index + 1 :] + self._all[:index]}
        try:
            for gateway, probe in probes.items():
                if not probe.exception() and probe.result().status == HealthCheckResponse.SERVING:
                    return gateway
            return None
        finally:
            for probe in probes.values():
                probe.cancel()

    def call(self, method: str, request: Message, deadline: float) -> Any:
        """Makes a read, and blocks meanwhile."""
        return finish(self.call_with(BLOCKING, method, request, deadline))

    async def call_with(
        self,
        waiting: Waiting,
        method: str,
        request: Message,
        deadline: float,
        *,
        is_write: bool = False,
        prepare: Callable[[bool], Awaitable[None]] | None = None,
    ) -> Any:
        """Calls `prepare` and sends the request, until it has an answer or the deadline passes.

        `prepare` is told whether there have been attempts, all of which certainly had no effect.
        """
        patience, pause, in_doubt = FIRST_PATIENCE, SHORTEST_PAUSE, False
        first_began = time.monotonic()
        # The latest failure, the latest at a gateway of another cluster, and the latest elsewhere.
        last: errors.Error | None = None
        other_cluster: errors.Error | None = None
        own: errors.Error | None = None
        while True:
            if prepare:
                await prepare(last is not None and not in_doubt)
            gateway, began = self.current(), time.monotonic()
            limit = min(deadline, began + patience)
            try:
                if method == "Import":
                    # A large import may wait for seconds at a batcher, so it gets all the time.
                    gateway.answering = False
                    await waiting.prepare(gateway.check, limit)
                    limit = deadline
                return await waiting.attempt(gateway, method, request, limit)
            except (errors.Denied, errors.Invalid, Closed) as error:
                # These may come from before the session's stored answers were looked at.
                last, other_cluster = error, None
                break
            except RuntimeError as error:
                # A thread could not be started, perhaps with the request already on its way.
                last = errors.Unknown(f"the attempt failed in this process: {error}")
            except PASSING as error:
                last = error
            in_doubt |= is_write and isinstance(last, errors.Unknown)
            if isinstance(last, errors.OtherCluster):
                other_cluster = last
            else:
                own = last
            self.leave(gateway)
            now = time.monotonic()
            if was_slow := now - began > patience / 2:
                patience *= 2
            if isinstance(request, ReadRequest):
                ease(request, was_slow)
                if was_slow and request.max_bytes == SMALLEST_PAGE_BYTES:
                    patience = max(patience, LARGE_RECORD_PATIENCE)
            await waiting.sleep(max(0, min(random.uniform(pause / 2, pause), deadline - now)))
            if time.monotonic() >= deadline:
                break
            pause = min(2 * pause, LONGEST_PAUSE)
        # A refusal speaks only for its own attempt.
        if in_doubt:
            raise errors.Unknown(f"the write may have happened, once, or may yet: {last}") from last
        if other_cluster:
            # Another cluster is to blame only if no gateway of this one has spoken meanwhile.
            if self._cluster.refused_at < first_began:
                raise other_cluster
            last = own or errors.Unavailable("no gateway of this cluster could serve")
        if isinstance(last, errors.Unknown):
            raise errors.Unavailable(str(last)) from last
        raise last
