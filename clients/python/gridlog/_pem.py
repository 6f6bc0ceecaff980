"""Reads PEM as the nodes do. clients/cases/certificates.toml has the examples for every language.

OpenSSL and gRPC's BoringSSL are stricter than the nodes, each in its own way. So they are given each
block encoded afresh.
"""

import base64
import binascii
import contextlib
import os
import re
import ssl
from typing import NamedTuple

BLOCK = re.compile(r"(?m)^-----BEGIN ([^-\n]+)-----([^-]*)(-----END \1-----)?")
# The encoded identifier of that algorithm.
ED25519 = bytes([6, 3, 43, 101, 112])


class Block(NamedTuple):
    label: str
    der: bytes
    line: int

    def encoded(self) -> bytes:
        lines = re.sub(".{1,64}", "\\g<0>\n", base64.b64encode(self.der).decode())
        return f"-----BEGIN {self.label}-----\n{lines}-----END {self.label}-----\n".encode()


def blocks_in(text: str, file: str) -> list[Block]:
    """Raises `ValueError` if one is damaged or cut short. The message calls the text `file`."""
    blocks = []
    for found in BLOCK.finditer(text):
        line, digits = text.count("\n", 0, found.start()) + 1, "".join(found[2].split()).rstrip("=")
        try:
            der = base64.b64decode(digits + "=" * (-len(digits) % 4), validate=True)
        except (binascii.Error, ValueError):
            der = b""
        if not (der and found[3]):
            raise ValueError(f"the block at line {line} of {file} is damaged or cut short")
        blocks.append(Block(found[1], der, line))
    return blocks


class Identity(NamedTuple):
    """What a NAME.pem holds, in PEM."""

    chain: bytes
    key: bytes

    @classmethod
    def of(cls, text: str, file: str) -> "Identity":
        """Raises `ValueError` unless it has a certificate, and the key that goes with it."""
        blocks = blocks_in(text, file)
        chain = b"".join(it.encoded() for it in blocks if it.label == "CERTIFICATE")
        keys = [it for it in blocks if re.fullmatch("(RSA |EC )?PRIVATE KEY", it.label)]
        if not (chain and keys):
            lack = "unencrypted private key" if chain else "certificate"
            raise ValueError(f"{file} holds no {lack}")
        if ED25519 in keys[0].der[:16]:
            raise ValueError(f"{file} has an Ed25519 key, which gRPC cannot use; make a P-256 one")
        identity = cls(chain, keys[0].encoded())
        try:
            identity.load_into(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        except ssl.SSLError as error:
            raise ValueError(f"cannot use {file}: {error}") from error
        return identity

    def load_into(self, context: ssl.SSLContext) -> None:
        """`ssl` reads only files, and a key must not be written to a disk. So it reads pipes."""
        with contextlib.ExitStack() as ends:
            paths = []
            for content in self:
                reading, writing = os.pipe()
                ends.callback(os.close, reading)
                with open(writing, "wb", buffering=0) as pipe:
                    # What a pipe cannot hold is more than TLS would send, and is then refused.
                    os.set_blocking(writing, False)
                    pipe.write(content)
                paths.append(f"/dev/fd/{reading}")
            context.load_cert_chain(paths[0], paths[1])
