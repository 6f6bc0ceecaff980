"""Building requests, so that one that cannot be sent fails before it has a sequence number."""

from typing import TypeVar

from google.protobuf.message import Message

from . import errors

# A gateway reads no request that is larger.
MAX_REQUEST_BYTES = 1 << 20

Request = TypeVar("Request", bound=Message)


def build(kind: type[Request], **fields) -> Request:
    """Raises `Invalid` for a field that cannot be encoded, or a request that is too large."""
    try:
        request = kind(**fields)
    except (TypeError, ValueError, OverflowError) as error:
        raise errors.Invalid(f"the request cannot be encoded: {error}") from error
    if request.ByteSize() > MAX_REQUEST_BYTES:
        raise errors.Invalid("the request is over 1 MiB long")
    return request
