"""Which certificates a gateway may show.

gRPC can check only that an authority signed a certificate. So once ca.pem revokes any name, the
client looks at the gateway's certificate over a connection of its own, and then gives gRPC that
certificate in place of the authority. gRPC accepts no other, also when it dials again by itself.
"""

import re
import socket
import ssl
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import unquote

import grpc

from . import errors

GATEWAY_DNS_NAME = "gateway.gridlog"
GATEWAY_URI = "gridlog:gateway:"
REVOKED = re.compile(r"^[ \t]*revoked:(.*)$", re.MULTILINE)
READING_PERIOD = 1.0


@dataclass(frozen=True)
class Tls:
    """The ca.pem and NAME.pem that `gridlog certs` makes. Both can be renewed in place."""

    authority: str | Path
    identity: str | Path


class Trust:
    """What the client believes at one address. Its fields are replaced whole, so it needs no lock."""

    def __init__(self, tls: Tls, address: str):
        self._tls, self._address = tls, address
        # It only grows, so an old or damaged ca.pem lets no gateway back in.
        self._revoked: frozenset[str] = frozenset()
        # Certificates that were found good under this ca.pem. One address may lead to several.
        self._examined: frozenset[bytes] = frozenset()
        self._authority = self._in_use = b""
        self._read()

    def _read(self) -> bool:
        self._read_at, authority = time.monotonic(), Path(self._tls.authority).read_bytes()
        if authority == self._authority:
            return False
        names = REVOKED.findall(authority.decode(errors="replace"))
        self._revoked |= {name.strip() for name in names}
        self._authority, self._examined = authority, frozenset()
        return True

    def has_changed(self) -> bool:
        """Reads ca.pem if that is due. One that cannot be read changes nothing."""
        try:
            return time.monotonic() - self._read_at >= READING_PERIOD and self._read()
        except OSError:
            return False

    def _roots(self) -> bytes:
        return b"".join(sorted(self._examined)) or self._authority

    def needs_new_channel(self) -> bool:
        return self._in_use != self._roots()

    def credentials(self) -> grpc.ChannelCredentials:
        identity, self._in_use = Path(self._tls.identity).read_bytes(), self._roots()
        return grpc.ssl_channel_credentials(self._in_use, identity, identity)

    def examine_gateway(self, deadline: float) -> None:
        """Raises `Unavailable` unless the gateway's name is known not to be revoked."""
        if not self._revoked:
            return
        try:
            uris, certificate = self._fetch_certificate(max(deadline - time.monotonic(), 0.001))
        except (OSError, ValueError) as error:
            raise errors.Unavailable(f"{self._address}: {error}") from error
        names = {unquote(it.removeprefix(GATEWAY_URI)) for it in uris if it.startswith(GATEWAY_URI)}
        if revoked := names & self._revoked:
            raise errors.Unavailable(f"{self._address}: the name {min(revoked)} has been revoked")
        self._examined |= {ssl.DER_cert_to_PEM_cert(certificate).encode()}

    def _fetch_certificate(self, timeout: float) -> tuple[list[str], bytes]:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self._tls.authority)
        context.load_cert_chain(self._tls.identity)
        host, port = self._address.rsplit(":", 1)
        with (
            socket.create_connection((host.strip("[]"), int(port)), timeout) as plain,
            context.wrap_socket(plain, server_hostname=GATEWAY_DNS_NAME) as secured,
        ):
            names = secured.getpeercert()["subjectAltName"]
            uris = [name for kind, name in names if kind == "URI"]
            return uris, secured.getpeercert(binary_form=True)
