"""Sending one request to one gateway after another."""

import random
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import grpc
from grpc_health.v1 import health_pb2, health_pb2_grpc

from . import errors
from .v1.namespace_pb2_grpc import NamespaceStub

# An attempt gets this long at first, and twice as long after each that used it up.
FIRST_PATIENCE = 1.0
SHORTEST_PAUSE = 0.01
LONGEST_PAUSE = 1.0
MAX_ANSWER_BYTES = 64 << 20
# How gRPC begins the message of a call for which it found no connection. If the wording changes,
# such a write is reported as in doubt, which is safe.
NO_CONNECTION = "failed to connect to all addresses"
PASSING = (errors.Overloaded, errors.Unavailable, errors.Unknown)


class Closed(errors.Unavailable):
    """The client has been closed, so there is no point in another attempt."""


@dataclass(frozen=True)
class Tls:
    """The ca.pem and NAME.pem that `gridlog certs` makes. Both can be renewed in place."""

    authority: str | Path
    identity: str | Path

    def credentials(self) -> grpc.ChannelCredentials:
        identity = Path(self.identity).read_bytes()
        return grpc.ssl_channel_credentials(Path(self.authority).read_bytes(), identity, identity)


class Gateway:
    def __init__(self, address: str, tls: Tls | None):
        self.address, self._tls = address, tls
        # A write to a dead gateway would be in doubt, so one that has failed is checked first.
        self.answering = False
        self._is_closed = False
        self._dial()

    def close(self) -> None:
        self._is_closed = True
        self.channel.close()

    def _dial(self) -> None:
        options = [
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.max_receive_message_length", MAX_ANSWER_BYTES),
        ]
        if self._tls:
            options.append(("grpc.ssl_target_name_override", "gateway.gridlog"))
            self.channel = grpc.secure_channel(self.address, self._tls.credentials(), options)
        else:
            self.channel = grpc.insecure_channel(self.address, options)
        self.stub = NamespaceStub(self.channel)

    def check(self, timeout: float) -> None:
        if self.answering:
            return
        try:
            request = health_pb2.HealthCheckRequest()
            report = health_pb2_grpc.HealthStub(self.channel).Check(request, timeout=timeout)
        except grpc.RpcError as error:
            # A new channel has no backoff to wait out, and takes up a renewed certificate.
            try:
                self._dial()
            except OSError as unreadable:
                raise errors.Unavailable(str(unreadable)) from unreadable
            raise errors.Unavailable(f"{self.address}: {error.details()}") from error
        if report.status != health_pb2.HealthCheckResponse.SERVING:
            raise errors.Unavailable(f"{self.address} is stopping, or cut off from the cluster")
        self.answering = True

    def attempt(self, method: str, request, deadline: float):
        """One call, or a stream's first message. What it raises speaks for this attempt alone."""
        if self._is_closed:
            raise Closed("the client is closed")
        try:
            self.check(deadline - time.monotonic())
            if (timeout := deadline - time.monotonic()) <= 0:
                raise errors.Unavailable("there was no time left to send it")
            answer = getattr(self.stub, method)(request, timeout=timeout)
            return next(answer) if isinstance(answer, Iterator) else answer
        except grpc.RpcError as error:
            raise self.verdict(error) from error
        except ValueError as error:
            if not self._is_closed:
                raise
            # Another thread closed the channel, and the request may have been sent by then.
            raise errors.Unknown("the client was closed during the call") from error

    def verdict(self, error: grpc.RpcError) -> errors.Error:
        if name := dict(error.trailing_metadata() or ()).get("gridlog-error"):
            kind = errors.BY_NAME.get(name, errors.NoEffect)
            return kind(error.details().removeprefix(f"{name}: "))
        # A gateway says this of a request that is too large to read, and nothing else does.
        if error.code() == grpc.StatusCode.OUT_OF_RANGE:
            return errors.Invalid(error.details())
        if error.code() == grpc.StatusCode.UNAVAILABLE and error.details().startswith(
            NO_CONNECTION
        ):
            return errors.Unavailable(f"{self.address}: {error.details()}")
        return errors.Unknown(f"{self.address}: {error.details()}")


class Gateways:
    def __init__(self, addresses: Sequence[str], tls: Tls | None):
        if isinstance(addresses, str) or not addresses:
            raise ValueError("give a list of one or more gateways, each as HOST:PORT")
        self._all = [Gateway(address, tls) for address in addresses]
        self._current = 0

    def close(self) -> None:
        for gateway in self._all:
            gateway.close()

    def current(self) -> Gateway:
        return self._all[self._current]

    def leave(self, gateway: Gateway) -> None:
        gateway.answering = False
        if gateway is self.current():
            self._current = (self._all.index(gateway) + 1) % len(self._all)

    def call(
        self,
        method: str,
        request,
        deadline: float,
        *,
        is_write: bool = False,
        prepare: Callable[[], None] = lambda: None,
    ):
        """Calls `prepare` and sends the request, until it has an answer or the deadline passes."""
        patience, pause, in_doubt = FIRST_PATIENCE, SHORTEST_PAUSE, False
        while True:
            gateway, began = self.current(), time.monotonic()
            prepare()
            try:
                return gateway.attempt(method, request, min(deadline, began + patience))
            except (errors.Denied, Closed) as error:
                last = error
                break
            except PASSING as error:
                last = error
            in_doubt |= is_write and isinstance(last, errors.Unknown)
            self.leave(gateway)
            now = time.monotonic()
            if now - began > patience / 2:
                patience *= 2
            time.sleep(max(0, min(random.uniform(pause / 2, pause), deadline - now)))
            if time.monotonic() >= deadline:
                break
            pause = min(2 * pause, LONGEST_PAUSE)
        # A refusal speaks only for its own attempt.
        if in_doubt:
            raise errors.Unknown(f"the write may have happened, once: {last}") from last
        if isinstance(last, errors.Unknown):
            raise errors.Unavailable(str(last)) from last
        raise last
