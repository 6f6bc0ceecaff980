"""Sending one request to one gateway after another."""

import itertools
import math
import random
import re
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any, NamedTuple

import grpc
from google.protobuf.message import Message
from google.protobuf.message_factory import GetMessageClass
from grpc_health.v1 import health_pb2, health_pb2_grpc

from . import errors
from ._anchors import ANCHOR_HEADER, Anchors
from ._process import Process, this_process
from ._shared import SharedCall, SharedStream
from ._tls import GATEWAY_DNS_NAME, Roots, Tls, Trust
from ._waiting import BLOCKING, Waiting, finish
from .v1 import namespace_pb2, streams_pb2
from .v1.namespace_pb2_grpc import NamespaceStub
from .v1.streams_pb2_grpc import StreamsStub

# An attempt gets this long at first, and twice as long after each that used it up.
FIRST_PATIENCE = 1.0
SHORTEST_PAUSE = 0.01
LONGEST_PAUSE = 1.0
MAX_ANSWER_BYTES = 64 << 20
# A gateway allows 1,024 streams on a connection.
WATCHES_ON_A_CHANNEL = 512
# How gRPC begins the message of a call for which it found no connection. If the wording changes,
# such a write is reported as in doubt, which is safe.
NO_CONNECTION = "failed to connect to all addresses"
PASSING = (errors.Overloaded, errors.Unavailable, errors.Unknown, errors.OtherCluster)
CLUSTER_HEADER = "gridlog-cluster"
LOG_HEADER = "gridlog-log"
# A gateway from before release 0.2.0 does not know this service. It would skip the guards and the
# other fields that it does not know, so it must be sent nothing.
HEALTH_CHECK = health_pb2.HealthCheckRequest(service="gridlog.v1.Streams")
TOO_OLD = "is older than release 0.2.0, and would ignore guards and data: upgrade it"
NEWLY_REVOKED = "a name has just been revoked, and may be this gateway's"
RESPONSE_TYPES = {
    method.name: GetMessageClass(method.output_type)
    for module in [namespace_pb2, streams_pb2]
    for service in module.DESCRIPTOR.services_by_name.values()
    for method in service.methods
}


class Closed(errors.Unavailable):
    """The client has been closed, so there is no point in another attempt."""


class Cluster:
    """The one cluster that a client talks to, through any of its gateways."""

    def __init__(self, given: str | None):
        # A dictionary, because `setdefault` is atomic without a lock that a fork could leave held.
        self._header = {} if given is None else {CLUSTER_HEADER: given}
        # When a gateway of this cluster last said why it could not serve.
        self.refused_at = -math.inf
        self.anchors = Anchors()

    def headers(self) -> list[tuple[str, str]]:
        return list(self._header.items())

    def is_own(self, name: str | None) -> bool:
        """The first that it is asked about is its own for good, unless it was given one."""
        return name is not None and self._header.setdefault(CLUSTER_HEADER, name) == name

    def is_named_by(self, headers: Sequence[tuple[str, str]]) -> bool:
        return self.is_own(dict(headers).get(CLUSTER_HEADER))

    def log(self) -> str:
        return self._header.get(LOG_HEADER, "")

    def note_log(self, log: str | None) -> None:
        """Every later call names the first log that answers, so one that begins again refuses it."""
        if log:
            self._header.setdefault(LOG_HEADER, log)


class Stub(NamespaceStub, StreamsStub):
    """The methods of both services, whose names all differ."""

    def __init__(self, channel: grpc.Channel):
        NamespaceStub.__init__(self, channel)
        StreamsStub.__init__(self, channel)


class Link(NamedTuple):
    """One channel to a gateway. It has no roots without TLS."""

    channel: grpc.Channel
    stub: NamespaceStub
    roots: Roots | None
    # Holds its newest shared stream, if it has had one.
    shared: list[SharedStream]
    opening: threading.Lock


class WatchLink(NamedTuple):
    """A channel for watches alone, which would otherwise leave no stream for other calls.

    It is used while the link that it was made beside is, and closes after its last stream.
    """

    link: Link
    beside: Link
    opened: Iterator[int]


class Gateway:
    def __init__(self, address: str, tls: Tls | None, cluster: Cluster):
        self.address, self._cluster = address, cluster
        self._trust = tls and Trust(tls, address)
        # A write to a dead gateway would be in doubt, so one that has failed is checked first.
        self.answering = False
        self.is_closed = False
        # A forked process must neither use nor close a connection that it shares with its parent.
        self._links: dict[Process, Link] = {}
        self._watching: dict[Process, WatchLink] = {}
        # An item for each thread that is making an attempt. A list needs no lock, unlike a count.
        self._attempts: list[None] = []
        self._dial()

    def close(self) -> None:
        self.is_closed = True
        if link := self._links.get(this_process()):
            link.channel.close()
        if watching := self._watching.get(this_process()):
            watching.link.channel.close()

    @property
    def stub(self) -> NamespaceStub:
        return self._link().stub

    def _link(self) -> Link:
        return self._links.get(this_process()) or self._dial()

    def _dial(self) -> Link:
        link = self._links[this_process()] = self._open(self._trust and self._trust.roots)
        return link

    def _watch_link(self, beside: Link) -> Link:
        held = self._watching.get(this_process())
        if not held or held.beside is not beside or next(held.opened) >= WATCHES_ON_A_CHANNEL:
            held = WatchLink(self._open(beside.roots), beside, itertools.count(1))
            self._watching[this_process()] = held
        return held.link

    def retire(self, link: Link) -> None:
        """Keeps new watches off a link that may be dead."""
        if (held := self._watching.get(this_process())) and held.link is link:
            self._watching.pop(this_process(), None)

    def _open(self, roots: Roots | None) -> Link:
        options = [
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.max_receive_message_length", MAX_ANSWER_BYTES),
        ]
        if roots:
            options.append(("grpc.ssl_target_name_override", GATEWAY_DNS_NAME))
            try:
                credentials = self._trust.credentials(roots)
            except OSError as unreadable:
                if not self._links:
                    raise
                raise errors.Unavailable(str(unreadable)) from unreadable
            channel = grpc.secure_channel(self.address, credentials, options)
        else:
            channel = grpc.insecure_channel(self.address, options)
        return Link(channel, Stub(channel), roots, [], threading.Lock())

    def may_be_revoked(self, link: Link) -> bool:
        """Whether ca.pem revokes a name that `link` does not keep out."""
        return bool(link.roots) and link.roots.rules.revoked != self._trust.rules().revoked

    def checked_link(self) -> Link | None:
        """The link to call it on, unless a check is due."""
        link = self._links.get(this_process()) if self.answering and not self.is_closed else None
        return (
            link if link and (not link.roots or link.roots.rules == self._trust.rules()) else None
        )

    def check(self, deadline: float) -> Link:
        """Every gateway is checked before its first call, so that call can name the cluster.

        Returns the link to call it on.
        """
        if self.is_closed:
            raise Closed("the client is closed")
        if link := self.checked_link():
            return link
        link = self._link()
        if self._trust:
            self._trust.examine_gateway(deadline)
            if link.roots != self._trust.roots:
                link = self._dial()
        try:
            timeout = deadline - time.monotonic()
            health = health_pb2_grpc.HealthStub(link.channel)
            report, call = health.Check.with_call(HEALTH_CHECK, timeout=timeout)
        except grpc.RpcError as error:
            # A new channel has no backoff to wait out, and takes up a renewed certificate.
            self._dial()
            if error.code() == grpc.StatusCode.NOT_FOUND:
                raise errors.OtherCluster(f"{self.address} {TOO_OLD}") from error
            raise errors.Unavailable(f"{self.address}: {error.details()}") from error
        except ValueError as error:
            if not self.is_closed:
                raise
            raise Closed("the client is closed") from error
        is_serving = report.status == health_pb2.HealthCheckResponse.SERVING
        may_compare = is_serving or self._cluster.headers()
        if may_compare and (stranger := self._as_stranger(call.initial_metadata())):
            raise stranger
        if not is_serving:
            self._cluster.refused_at = time.monotonic()
            raise errors.Unavailable(f"{self.address} is stopping, or cut off from the cluster")
        if self.may_be_revoked(link):
            raise errors.Unavailable(f"{self.address}: {NEWLY_REVOKED}")
        self.answering = True
        return link

    def send(self, method: str, request, timeout: float | None):
        """Returns the stream and its link. A gateway of another cluster refuses the call."""
        link = self._watch_link(self.check(time.monotonic() + FIRST_PATIENCE))
        headers = self._cluster.headers()
        return getattr(link.stub, method)(request, timeout=timeout, metadata=headers), link

    def _ask(self, link: Link, method: str, request, timeout: float):
        """Returns the answer, or a stream's first message, and the call."""
        rpc, headers = getattr(link.stub, method), self._cluster.headers()
        if method == "Watch":
            stream = rpc(request, timeout=timeout, metadata=headers)
            return next(stream), stream
        return rpc.with_call(request, timeout=timeout, metadata=headers)

    def _disbelieve_if_revoked(self, link: Link) -> None:
        if self.may_be_revoked(link):
            raise errors.Unknown(f"{self.address}: {NEWLY_REVOKED}")

    def _as_stranger(self, headers) -> errors.OtherCluster | None:
        name = dict(headers or ()).get(CLUSTER_HEADER)
        if self._cluster.is_own(name):
            return None
        return errors.OtherCluster(f"{self.address} serves another cluster, {name or 'unnamed'}")

    def refuse_stranger(self, call: grpc.Call) -> None:
        """Raises `OtherCluster` unless the call was answered for this client's cluster."""
        if stranger := self._as_stranger(call.initial_metadata()):
            raise stranger

    def attempt(self, method: str, request, deadline: float):
        """One call, or a stream's first message. What it raises speaks for this attempt alone."""
        link = self.check(deadline)
        self._attempts.append(None)
        try:
            # A call that is alone is quicker without the stream's threads.
            if len(self._attempts) > 1 and method != "Watch":
                stream, done = self.stream_on(link), threading.Lock()
                shared = SharedCall(method, request.SerializeToString(), deadline, _release, done)
                done.acquire()
                stream.add([shared])
                if done.acquire() and shared.may_have_run:
                    return self.conclude(link, stream, shared)
            if (timeout := deadline - time.monotonic()) <= 0:
                raise errors.Unavailable("there was no time left to send it")
            answer, call = self._ask(link, method, request, timeout)
            self._disbelieve_if_revoked(link)
            self.refuse_stranger(call)
            headers = dict(call.initial_metadata())
            self._cluster.note_log(headers.get(LOG_HEADER))
            if advice := headers.get(ANCHOR_HEADER):
                self._cluster.anchors.learn(namespace_pb2.AnchorRange.FromString(advice))
            return answer
        except grpc.RpcError as error:
            self._disbelieve_if_revoked(link)
            raise self.verdict(error) from error
        except ValueError as error:
            if not self.is_closed:
                raise
            # Another thread closed the channel, and the request may have been sent by then.
            raise errors.Unknown("the client was closed during the call") from error
        finally:
            self._attempts.pop()

    def stream_on(self, link: Link) -> SharedStream:
        if link.shared and (stream := link.shared[0]).obsolete_at == math.inf:
            return stream
        with link.opening:
            if not link.shared or link.shared[0].obsolete_at <= time.monotonic():
                try:
                    link.shared[:] = [SharedStream(link.channel, self._cluster)]
                except ValueError as error:
                    raise Closed("the client is closed") from error
                except RuntimeError as error:
                    # gRPC would go on as if the channel had the thread that serves its streams.
                    self._dial()
                    raise errors.Unavailable(f"calls cannot share a stream: {error}") from error
            return link.shared[0]

    def conclude(self, link: Link, stream: SharedStream, call: SharedCall) -> Any:
        """As `attempt`, for a call that has been sent on a stream."""
        if link.roots:
            self._disbelieve_if_revoked(link)
        if (outcome := call.outcome) is None:
            raise errors.Unknown(f"{self.address}: the stream broke, or no answer came in time")
        if outcome.error:
            raise self._refusal(outcome.error, outcome.message, stream.log)
        self._cluster.note_log(stream.log)
        return RESPONSE_TYPES[call.method].FromString(outcome.response)

    def _refusal(self, name: str, details: str, log: str | None) -> errors.Error:
        kind = errors.BY_NAME.get(name, errors.NoEffect)
        if not issubclass(kind, PASSING):
            self._cluster.note_log(log)
        if kind is not errors.OtherCluster:
            self._cluster.refused_at = time.monotonic()
        return kind(details.removeprefix(f"{name}: "))

    def verdict(self, error: grpc.RpcError) -> errors.Error:
        trailers = dict(error.trailing_metadata() or ())
        if name := trailers.get("gridlog-error"):
            headers = dict(error.initial_metadata() or ()) | trailers
            if stranger := self._as_stranger(headers):
                return stranger
            return self._refusal(name, error.details(), headers.get(LOG_HEADER))
        # A gateway says this of a request that is too large to read, and nothing else does.
        if error.code() == grpc.StatusCode.OUT_OF_RANGE:
            return errors.Invalid(error.details())
        if error.code() == grpc.StatusCode.UNAVAILABLE and error.details().startswith(
            NO_CONNECTION
        ):
            return errors.Unavailable(f"{self.address}: {error.details()}")
        return errors.Unknown(f"{self.address}: {error.details()}")


def _release(calls: list[SharedCall]) -> None:
    for call in calls:
        call.waiter.release()


class Gateways:
    def __init__(self, addresses: Sequence[str], tls: Tls | None, cluster: str | None):
        if isinstance(addresses, str) or not addresses:
            raise ValueError("give a list of one or more gateways, each as HOST:PORT")
        if cluster is not None and not re.fullmatch("[0-9a-fA-F]{1,16}", cluster):
            raise ValueError("give `cluster` as cluster.toml has it: up to 16 hexadecimal digits")
        self._cluster = Cluster(cluster and cluster.lower().zfill(16))
        self._all = [Gateway(address, tls, self._cluster) for address in addresses]
        self._current = 0
        self.anchors = self._cluster.anchors

    def close(self) -> None:
        for gateway in self._all:
            gateway.close()

    def current(self) -> Gateway:
        return self._all[self._current]

    def leave(self, gateway: Gateway) -> None:
        gateway.answering = False
        if gateway is self.current():
            self._current = (self._all.index(gateway) + 1) % len(self._all)

    def call(self, method: str, request: Message, deadline: float) -> Any:
        """Makes a read, and blocks meanwhile."""
        return finish(self.call_with(BLOCKING, method, request, deadline))

    async def call_with(
        self,
        waiting: Waiting,
        method: str,
        request,
        deadline: float,
        *,
        is_write: bool = False,
        prepare: Callable[[bool], Awaitable[None]] | None = None,
    ):
        """Calls `prepare` and sends the request, until it has an answer or the deadline passes.

        `prepare` is told whether there have been attempts, all of which certainly had no effect.
        """
        patience, pause, in_doubt = FIRST_PATIENCE, SHORTEST_PAUSE, False
        first_began, last, own, other_cluster = time.monotonic(), None, None, None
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
            if now - began > patience / 2:
                patience *= 2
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
