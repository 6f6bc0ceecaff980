"""Building requests, so that one that cannot be sent fails before it has a sequence number."""

from collections.abc import Awaitable, Callable
from functools import cache
from typing import Any, TypeVar

from google.protobuf.message import Message

from . import errors

# A gateway reads no request that is larger.
MAX_REQUEST_BYTES = 1 << 20
# The protocol can leave these out only so that a gateway can refuse a request that does.
REQUIRED = {"gridlog.v1.TrashSetRequest.keep_s", "gridlog.v1.CollectSetRequest.on"}

Request = TypeVar("Request", bound=Message)
# Makes a call of the named method, with its retries.
Send = Callable[[str, Message], Awaitable[Any]]


def build(kind: type[Request], **fields) -> Request:
    """Raises `Invalid` for a field that cannot be encoded, or a request that is too large."""
    for name, value in fields.items():
        if value is None and name in _fields_without_none(kind):
            raise errors.Invalid(f"`{name}` cannot be None")
    try:
        request = kind(**fields)
    except (TypeError, ValueError, OverflowError) as error:
        raise errors.Invalid(f"the request cannot be encoded: {error}") from error
    if request.ByteSize() > MAX_REQUEST_BYTES:
        raise errors.Invalid("the request is over 1 MiB long")
    return request


@cache
def _fields_without_none(kind: type[Message]) -> set[str]:
    """Protobuf would send a `None` in one of these as 0 or false, which may destroy something."""
    fields = kind.DESCRIPTOR.fields
    return {it.name for it in fields if not it.has_presence or it.full_name in REQUIRED}
