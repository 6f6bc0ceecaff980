"""Authorities as the nodes and gRPC see them.

Those go by an authority's name, key and constraints. Python's `ssl` also judges its other extensions,
and refuses one that is critical and unknown, or a usage of "any". So it is given each authority
without them. Nobody checks the signature on an authority that is trusted, so that need not fit.
"""

from collections.abc import Iterator

from ._pem import blocks_in

BOOLEAN, SEQUENCE, EXTENSIONS = 0x01, 0x30, 0xA3
# The encoded identifiers of the two key identifiers, the key's usage, and the basic and name constraints.
KEPT = tuple(bytes([6, 3, 85, 29, number]) for number in [14, 35, 15, 19, 30])


def trust_anchors(authorities: str) -> bytes:
    """Takes certificates in PEM that `ssl` can load, and returns them in DER."""
    encoded = b"".join(it.der for it in blocks_in(authorities, "the authority's file"))
    return b"".join(_encode(tag, _bare(content)) for tag, content in _items(encoded))


def _bare(certificate: bytes) -> bytes:
    (_, signed), *signature = _items(certificate)
    fields = [(tag, _kept(it) if tag == EXTENSIONS else it) for tag, it in _items(signed)]
    return _joined([(SEQUENCE, _joined(fields)), *signature])


def _kept(extensions: bytes) -> bytes:
    [(_, listed)] = _items(extensions)
    kept = [(tag, _uncritical(it)) for tag, it in _items(listed) if it.startswith(KEPT)]
    return _encode(SEQUENCE, _joined(kept))


def _uncritical(extension: bytes) -> bytes:
    return _joined([it for it in _items(extension) if it[0] != BOOLEAN])


def _items(der: bytes) -> Iterator[tuple[int, bytes]]:
    """The tag and the content of each value."""
    while der:
        start, length = 2, der[1]
        if length >= 0x80:
            start += length - 0x80
            length = int.from_bytes(der[2:start])
        yield der[0], der[start : start + length]
        der = der[start + length :]


def _joined(items: list[tuple[int, bytes]]) -> bytes:
    return b"".join(_encode(tag, content) for tag, content in items)


def _encode(tag: int, content: bytes) -> bytes:
    if (length := len(content)) < 0x80:
        return bytes([tag, length]) + content
    digits = length.to_bytes((length.bit_length() + 7) // 8)
    return bytes([tag, 0x80 + len(digits)]) + digits + content
