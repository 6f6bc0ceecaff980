"""One gateway: its connections, its health, and single attempts at it."""

import itertools
import math
import re
import threading
import time
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import grpc
import grpc.experimental
from google.protobuf.message_factory import GetMessageClass
from grpc_health.v1 import health_pb2, health_pb2_grpc

from . import errors
from ._anchors import Anchors
from ._process import Process, this_process
from ._readers import READERS
from ._shared import FOREVER, SharedCall, SharedStream
from ._tls import GATEWAY_DNS_NAME, Roots, Tls, Trust
from ._waiting import IMPORT_PROBING_PERIOD
from .v1 import namespace_pb2, streams_pb2
from .v1.namespace_pb2_grpc import NamespaceStub
from .v1.streams_pb2_grpc import StreamsStub

if TYPE_CHECKING:
    from ._failover import Gateways

# An attempt gets this long at first, and twice as long after each that used it up.
FIRST_PATIENCE = 1.0
SHORTEST_PAUSE = 0.01
LONGEST_PAUSE = 1.0
# A health check gets FIRST_PATIENCE, or twice as long as the last if that ran out of time.
LONGEST_CHECK = 8 * FIRST_PATIENCE
# A probe ends before the callers that wait for a silent gateway's check move on.
PROBE_TIMEOUT = FIRST_PATIENCE / 2
SHUFFLING = '{"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": true}}]}'
MAX_ANSWER_BYTES = 64 << 20
# A gateway allows 1,024 streams on a connection.
WATCHES_ON_A_CHANNEL = 512
# Without this, each thread that waits for a stream runs Python ten times a second, and a thread of the
# channel's own stays inside gRPC for as long as any stream is open.
READ_BY_CALLER = (grpc.experimental.ChannelOptions.SingleThreadedUnaryStream, 1)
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
NEWLY_REVOKED = "a name has just been revoked or an authority changed, and may be this gateway's"
DECODERS = {
    method.name: GetMessageClass(method.output_type).FromString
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
    made_at: float


class WatchLink(NamedTuple):
    """A channel for watches alone, which would otherwise leave no stream for other calls.

    It is used while the link that it was made beside is, and closes after its last stream.
    """

    link: Link
    beside: Link
    opened: Iterator[int]


class Gateway:
    def __init__(self, address: str, tls: Tls | None, cluster: Cluster, among: "Gateways"):
        self.address, self._cluster, self._among = address, cluster, among
        self._trust = tls and Trust(tls, address)
        # A write to a dead gateway would be in doubt, so one that has failed is checked first.
        self.answering = False
        self.is_closed = False
        self._check_timeout, self._has_replaced = FIRST_PATIENCE, False
        # When a health check was last answered.
        self._answered_at = -math.inf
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

    def _replace(self, link: Link) -> None:
        """Many threads may find the same link dead, and only the first dials."""
        if link is self._links.get(this_process()):
            self._has_replaced = True
            self._dial()

    def _let_fork_close(self, link: Link) -> None:
        """gRPC can end a blocking call only with its channel."""

        def close() -> None:
            self._replace(link)
            link.channel.close()

        READERS.interrupt_with(close)

    def _may_be_resolving(self, link: Link) -> bool:
        """A new channel would throw away a lookup that is under way."""
        is_new = link.made_at > max(self._answered_at, time.monotonic() - LONGEST_CHECK)
        return is_new and not re.fullmatch(r"([0-9.]+|\[.*\]):[0-9]+", self.address)

    def _watch_link(self, beside: Link) -> Link:
        held = self._watching.get(this_process())
        if not held or held.beside is not beside or next(held.opened) >= WATCHES_ON_A_CHANNEL:
            held = WatchLink(self._open(beside.roots, READ_BY_CALLER), beside, itertools.count(1))
            self._watching[this_process()] = held
        return held.link

    def retire(self, link: Link) -> None:
        """Keeps new watches off a link that may be dead."""
        if (held := self._watching.get(this_process())) and held.link is link:
            self._watching.pop(this_process(), None)

    def _open(self, roots: Roots | None, *more: tuple[str, int]) -> Link:
        options = [
            *more,
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.max_receive_message_length", MAX_ANSWER_BYTES),
        ]
        if self._has_replaced:
            # A name may stand for several gateways, of which the first may be bad.
            options.append(("grpc.service_config", SHUFFLING))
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
        return Link(channel, Stub(channel), roots, [], threading.Lock(), time.monotonic())

    def may_be_revoked(self, link: Link) -> bool:
        """Whether ca.pem has other revoked names or authorities than `link` was made with."""
        return bool(link.roots) and link.roots.rules != self._trust.rules()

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
        timeout = self._check_timeout
        limit = time.monotonic() + timeout
        try:
            with READERS.calling():
                link, self._check_timeout = self._run_check(min(deadline, limit)), FIRST_PATIENCE
        except PASSING:
            if time.monotonic() >= limit:
                self._check_timeout = min(2 * timeout, LONGEST_CHECK)
            self.leave(min(deadline, limit))
            raise
        return link

    def check_for_all(self, _deadline: float) -> Link:
        """A check that many tasks wait for. It takes its usual time, however little the first has left."""
        return self.check(math.inf)

    def leave(self, deadline: float) -> None:
        """Whatever finds a failure calls this, since the task that made the call may have gone."""
        self._among.leave(self, is_silent=time.monotonic() >= deadline)

    def probe(self) -> grpc.Future:
        """A health check that changes nothing. It is only a guide to which gateway to try."""
        health = health_pb2_grpc.HealthStub(self._link().channel)
        return health.Check.future(HEALTH_CHECK, timeout=PROBE_TIMEOUT)

    def give_up_if_frozen(self, _deadline: float = math.inf) -> None:
        """For an attempt that may rightly take long. It raises if only other gateways answer."""
        if self._among.can_replace_silent(self):
            self._among.leave(self, is_silent=True)
            raise errors.Unknown(f"{self.address} has stopped answering")

    def _run_check(self, deadline: float) -> Link:
        link = self._link()
        if self._trust:
            with READERS.outside_grpc():
                self._trust.examine_gateway(deadline)
            if link.roots != self._trust.roots:
                link = self._dial()
        self._let_fork_close(link)
        try:
            timeout = deadline - time.monotonic()
            health = health_pb2_grpc.HealthStub(link.channel)
            report, call = health.Check.with_call(HEALTH_CHECK, timeout=timeout)
        except grpc.RpcError as error:
            # A new channel has no backoff to wait out, and takes up a renewed certificate.
            if error.code() != grpc.StatusCode.DEADLINE_EXCEEDED or not self._may_be_resolving(
                link
            ):
                self._replace(link)
            if error.code() == grpc.StatusCode.NOT_FOUND:
                raise errors.OtherCluster(f"{self.address} {TOO_OLD}") from error
            raise errors.Unavailable(f"{self.address}: {error.details()}") from error
        except ValueError as error:
            if not self.is_closed and link is self._link():
                raise
            raise self._closed() from error
        self._answered_at = time.monotonic()
        is_serving = report.status == health_pb2.HealthCheckResponse.SERVING
        may_compare = is_serving or self._cluster.headers()
        if may_compare and (stranger := self._as_stranger(call.initial_metadata())):
            raise stranger
        if not is_serving:
            self._cluster.refused_at = time.monotonic()
            # A new connection to the same address may lead to another gateway.
            if time.monotonic() - link.made_at > LONGEST_PAUSE / 2:
                self._replace(link)
            raise errors.Unavailable(f"{self.address} is stopping, or cut off from the cluster")
        if self.may_be_revoked(link):
            raise errors.Unavailable(f"{self.address}: {NEWLY_REVOKED}")
        self.answering = True
        return link

    def send(self, method: str, request, timeout: float | None):
        """Returns the stream and its link. A gateway of another cluster refuses the call."""
        link = self._watch_link(self.check(time.monotonic() + FIRST_PATIENCE))
        headers = self._cluster.headers()
        with READERS.calling():
            return getattr(link.stub, method)(request, timeout=timeout, metadata=headers), link

    def _ask(self, link: Link, method: str, request, timeout: float):
        """Returns the answer, or a stream's first message, and the call."""
        rpc, headers = getattr(link.stub, method), self._cluster.headers()
        if method == "Watch":
            stream = rpc(request, timeout=timeout, metadata=headers)
            return next(stream), stream
        if method == "Import":
            call, done = rpc.future(request, timeout=timeout, metadata=headers), threading.Event()
            call.add_done_callback(lambda _: done.set())
            try:
                while not done.wait(IMPORT_PROBING_PERIOD):
                    self.give_up_if_frozen()
                return call.result(), call
            finally:
                call.cancel()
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
        with READERS.calling():
            return self._attempt(method, request, deadline)

    def _attempt(self, method: str, request: Any, deadline: float) -> Any:
        link = self.check(deadline)
        self._let_fork_close(link)
        self._attempts.append(None)
        try:
            # A call that is alone is quicker without the stream's threads, but a fork cannot end it.
            may_share = len(self._attempts) > 1 or _is_long_poll(method, request)
            if may_share and method not in ("Watch", "Import"):
                stream, done = self.stream_on(link), threading.Lock()
                shared = SharedCall(method, request.SerializeToString(), deadline, _release, done)
                done.acquire()
                stream.add([shared])
                if done.acquire() and shared.may_have_run:
                    return self.conclude(link, stream, shared)
            if (timeout := deadline - time.monotonic()) <= 0:
                raise errors.Unavailable("there was no time left to send it")
            answer, call = self._ask(link, method, request, min(timeout, FOREVER))
            self._disbelieve_if_revoked(link)
            self.refuse_stranger(call)
            headers = dict(call.initial_metadata())
            self._cluster.note_log(headers.get(LOG_HEADER))
            self._cluster.anchors.learn_from(headers)
            return answer
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                self.leave(deadline)
            self._disbelieve_if_revoked(link)
            raise self.verdict(error) from error
        except ValueError as error:
            if not self.is_closed and link is self._link():
                raise
            # Another thread closed the channel, and the request may have been sent by then.
            raise errors.Unknown(f"{self._closed()} during the call") from error
        finally:
            self._attempts.pop()

    def _closed(self) -> errors.Unavailable:
        """The error for a channel that has been closed."""
        if self.is_closed:
            return Closed("the client was closed")
        return errors.Unavailable("a fork has closed the connection")

    def stream_on(self, link: Link) -> SharedStream:
        if link.shared and (stream := link.shared[0]).obsolete_at == math.inf:
            return stream
        with READERS.calling(), link.opening:
            if not link.shared or link.shared[0].obsolete_at <= time.monotonic():
                try:
                    link.shared[:] = [SharedStream(link.channel, self._cluster)]
                except ValueError as error:
                    raise self._closed() from error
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
            self.leave(call.deadline)
            raise errors.Unknown(f"{self.address}: the stream broke, or no answer came in time")
        if not isinstance(outcome, bytes):
            raise self._refusal(outcome.error, outcome.message, stream.log)
        self._cluster.note_log(stream.log)
        return DECODERS[call.method](outcome)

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
            self._cluster.anchors.learn_from(headers)
            return self._refusal(name, error.details(), headers.get(LOG_HEADER))
        # A gateway says this of a request that is too large to read, and nothing else does.
        if error.code() == grpc.StatusCode.OUT_OF_RANGE:
            return errors.Invalid(error.details())
        if error.code() == grpc.StatusCode.UNAVAILABLE and error.details().startswith(
            NO_CONNECTION
        ):
            return errors.Unavailable(f"{self.address}: {error.details()}")
        return errors.Unknown(f"{self.address}: {error.details()}")


def _is_long_poll(method: str, request: Any) -> bool:
    return method == "Read" and request.wait


def _release(calls: list[SharedCall]) -> None:
    for call in calls:
        call.waiter.release()
