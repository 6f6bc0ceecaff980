"""The keyword arguments that every write takes which makes or changes an entry."""

from collections.abc import Mapping
from typing import TypedDict


class Attributes(TypedDict, total=False):
    """One that is missing or `None` gets its default, or is left as it is."""

    mode: int | None
    owner: int | None
    group: int | None
    # By default, the present time.
    mtime_ms: int | None
    # A value of `None` removes that name.
    xattrs: Mapping[str, bytes | None] | None


def known(attributes: Attributes) -> dict[str, object]:
    """The fields for a request, without the extended attributes that are to be removed."""
    if not attributes:
        return {}
    if unknown := attributes.keys() - Attributes.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {unknown.pop()!r}")
    given = attributes.get("xattrs") or {}
    xattrs = {name: value for name, value in given.items() if value is not None}
    return {**attributes, "xattrs": xattrs}


def removed_xattrs(attributes: Attributes) -> list[str]:
    return [name for name, value in (attributes.get("xattrs") or {}).items() if value is None]
