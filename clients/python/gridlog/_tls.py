"""Which certificates a gateway may show.

gRPC can check only that an authority signed a certificate. So once ca.pem revokes any name, the
client looks at the gateway's certificate over a connection of its own, and then gives gRPC that
certificate in place of the authority. gRPC accepts no other, also when it dials again by itself.
"""

import contextlib
import re
import socket
import ssl
import threading
import time
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

import grpc

from . import errors
from ._authority_file import certificates_in, decode, revoked_in
from ._pem import Identity
from ._process import Process, this_process
from ._trust_anchors import trust_anchors

GATEWAY_DNS_NAME = "gateway.gridlog"
GATEWAY_URI = "gridlog:gateway:"
READING_PERIOD = 1.0
# gRPC knows other forms of address, which the client's own connection could not follow.
ADDRESS = re.compile(r"(?:dns:///)?((?:\[[^]]+\]|[^:/]+):[0-9]+)")


@dataclass(frozen=True)
class Tls:
    """The ca.pem and NAME.pem that `gridlog certs` makes. Both can be renewed in place."""

    authority: str | Path
    identity: str | Path


class Rules(NamedTuple):
    """What ca.pem says."""

    authority: bytes
    # It only grows, so an old or damaged ca.pem lets no gateway back in.
    revoked: frozenset[str]


class Roots(NamedTuple):
    """The certificates that a channel trusts, and the rules under which they were found good."""

    certificates: frozenset[bytes]
    rules: Rules


class Trust:
    """What the client believes at one address. Its fields are replaced whole, so it needs no lock.

    One thread may read a revocation while another examines a gateway. So roots carry their rules.
    """

    def __init__(self, tls: Tls, address: str):
        if not (plain := ADDRESS.fullmatch(address)):
            raise ValueError(f"with TLS, give each gateway as HOST:PORT, and not as {address!r}")
        self._tls, self._address = tls, plain[1]
        self._rules = Rules(b"", frozenset())
        # ca.pem as it was last read.
        self._saved: bytes | None = None
        # A forked process does not have the thread of its parent's lookup.
        self._lookups: dict[Process, Future] = {}
        self._read()
        # NAME.pem as it was when it was last sound.
        self._identity = self._read_identity()
        self.roots = _authority_of(self._rules)

    def _read(self) -> None:
        self._read_at, saved = time.monotonic(), Path(self._tls.authority).read_bytes()
        if saved != self._saved:
            text = decode(saved)
            names = revoked_in(text)
            self._rules = self._rules._replace(revoked=self._rules.revoked | names)
            authority = certificates_in(text)
            self._rules, self._saved = self._rules._replace(authority=authority), saved

    def _read_identity(self) -> Identity:
        path = Path(self._tls.identity)
        return Identity.of(decode(path.read_bytes()), str(path))

    def rules(self) -> Rules:
        """Reads ca.pem if that is due. One that is damaged can only revoke more names."""
        if time.monotonic() - self._read_at >= READING_PERIOD:
            with contextlib.suppress(OSError, ValueError):
                self._read()
        return self._rules

    def credentials(self, roots: Roots) -> grpc.ChannelCredentials:
        with contextlib.suppress(OSError, ValueError):
            self._identity = self._read_identity()
        (chain, key), trusted = self._identity, sorted(roots.certificates)
        return grpc.ssl_channel_credentials(b"".join(trusted), key, chain)

    def examine_gateway(self, deadline: float) -> None:
        """Brings `roots` up to date. Raises `Unavailable` if the gateway's name may be revoked."""
        rules = self.rules()
        if not rules.revoked:
            self.roots = _authority_of(rules)
            return
        try:
            uris, certificate = self._fetch_certificate(deadline)
        except (OSError, ValueError) as error:
            raise errors.Unavailable(f"{self._address}: {error}") from error
        names = {unquote(it.removeprefix(GATEWAY_URI)) for it in uris if it.startswith(GATEWAY_URI)}
        if revoked := names & rules.revoked:
            raise errors.Unavailable(f"{self._address}: the name {min(revoked)} has been revoked")
        # One address may lead to several gateways.
        earlier, good = self.roots, frozenset([ssl.DER_cert_to_PEM_cert(certificate).encode()])
        self.roots = Roots(good | earlier.certificates if earlier.rules == rules else good, rules)

    def _fetch_certificate(self, deadline: float) -> tuple[list[str], bytes]:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=trust_anchors(self._rules.authority.decode()))
        # The authority may be an intermediate, whose own issuer is not to be trusted.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        # A gateway shows its certificate before it judges the client's, which may have expired.
        self._identity.load_into(context)
        with _connect(self._resolve(deadline), deadline) as plain:
            plain.settimeout(_time_left(deadline))
            with context.wrap_socket(plain, server_hostname=GATEWAY_DNS_NAME) as secured:
                names = secured.getpeercert()["subjectAltName"]
                uris = [name for kind, name in names if kind == "URI"]
                return uris, secured.getpeercert(binary_form=True)

    def _resolve(self, deadline: float) -> list[tuple]:
        """A lookup cannot be interrupted. So it has a thread, which later attempts wait for too."""
        process = this_process()
        if not (lookup := self._lookups.get(process)):
            lookup = self._lookups[process] = _look_up(self._address)
        try:
            lookup.exception(_time_left(deadline))
        except TimeoutError:
            raise TimeoutError("the name was not resolved in time") from None
        self._lookups.pop(process, None)
        return lookup.result()


def _time_left(deadline: float) -> float:
    return max(deadline - time.monotonic(), 0.001)


def _look_up(address: str) -> Future:
    (host, port), lookup = address.rsplit(":", 1), Future()

    def run():
        try:
            lookup.set_result(socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM))
        except (OSError, ValueError) as error:
            lookup.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return lookup


def _connect(candidates: list[tuple], deadline: float) -> socket.socket:
    """Tries each result of a lookup in turn, with an equal share of the time that is left."""
    failure = OSError("the name has no address")
    for index, (family, kind, protocol, _, address) in enumerate(candidates):
        with contextlib.ExitStack() as on_failure:
            try:
                plain = on_failure.enter_context(socket.socket(family, kind, protocol))
                plain.settimeout(_time_left(deadline) / (len(candidates) - index))
                plain.connect(address)
                on_failure.pop_all()
                return plain
            except OSError as error:
                failure = error
    raise failure


def _authority_of(rules: Rules) -> Roots:
    """The authority as a root keeps out no name, whatever `rules` revoke."""
    return Roots(frozenset([rules.authority]), rules._replace(revoked=frozenset()))
