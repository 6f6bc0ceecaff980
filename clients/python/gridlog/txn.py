"""Guarded transactions."""

from typing import Any, Self, Unpack

from . import errors
from ._attributes import Attributes, known, removed_xattrs
from ._requests import build
from .v1 import namespace_pb2 as pb


class Txn:
    """Collects up to 64 writes and checks in one volume, for `Client.commit`.

    Each is judged against the state before them all, and none may name a path at or below one that
    another changes. The methods take the arguments of the client's, and can be chained.
    """

    def __init__(self) -> None:
        self.ops: list[pb.TxnOp] = []

    def check(
        self,
        path: str,
        *,
        if_id: int | None = None,
        if_version: int | None = None,
        token: int | None = None,
        absent: bool = False,
    ) -> Self:
        """Requires an entry that meets the conditions, or none. A token's lease must be alive."""
        return self._add(
            "check", path, if_id=if_id, if_version=if_version, token=token, absent=absent
        )

    def mkdir(
        self, path: str, *, data: bytes | None = None, **attributes: Unpack[Attributes]
    ) -> Self:
        return self._add("mkdir", path, data=data, **known(attributes))

    def create(
        self,
        path: str,
        *,
        size: int = 0,
        data: bytes | None = None,
        **attributes: Unpack[Attributes],
    ) -> Self:
        return self._add("create", path, size=size, data=data, **known(attributes))

    def symlink(self, path: str, target: str, **attributes: Unpack[Attributes]) -> Self:
        return self._add("symlink", path, target=target, **known(attributes))

    def set_attr(
        self,
        path: str,
        *,
        size: int | None = None,
        data: bytes | None = None,
        if_id: int | None = None,
        if_version: int | None = None,
        token: int | None = None,
        **attributes: Unpack[Attributes],
    ) -> Self:
        fields = known(attributes) | {
            "size": size,
            "data": data,
            "remove_xattrs": removed_xattrs(attributes),
        }
        return self._add(
            "set_attr", path, if_id=if_id, if_version=if_version, token=token, **fields
        )

    def delete(self, path: str, **options: int | bool | None) -> Self:
        return self._add("delete", path, **options)

    def rename(self, path: str, to: str, **options: int | bool | None) -> Self:
        return self._add("rename", path, to=to, **options)

    def _add(self, op: str, path: str, **fields: Any) -> Self:
        self.ops.append(pb.TxnOp(**{op: build(type(getattr(pb.TxnOp(), op)), path=path, **fields)}))
        return self


def results_of(response: pb.TxnResponse) -> list[pb.TxnResult]:
    """Raises the error of the step that failed, if one did."""
    if not response.HasField("failure"):
        return list(response.results)
    failure = response.failure
    error = errors.BY_NAME.get(failure.error, errors.NoEffect)(
        f"step {failure.index}: {failure.message}"
    )
    error.index = failure.index
    raise error
