"""The operations."""

import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Self, Unpack

from ._attributes import Attributes, known, removed_xattrs
from ._gateways import Gateways
from ._leased import LeasedByProcess
from ._requests import build
from ._sessions import Sessions
from ._tls import Tls
from .lease import Lease
from .stream import Stream, list_streams
from .txn import Txn, results_of
from .v1 import namespace_pb2 as pb
from .v1.streams_pb2 import StreamInfo
from .watch import Watch


class Client:
    """Retries each call over all the gateways for `timeout` seconds. A write runs at most once.

    Threads may share a client. Calls in flight together may take effect in any order. A forked
    process may go on using it, and gets a session and connections of its own.

    It stays for good with one cluster: that of the first gateway that serves it, or else the one
    whose ID is given, as `cluster` in cluster.toml has it.
    """

    def __init__(
        self,
        gateways: Sequence[str],
        *,
        tls: Tls | None = None,
        timeout: float = 10,
        cluster: str | None = None,
    ):
        self.timeout = timeout
        self._gateways = Gateways(gateways, tls, cluster)
        self._sessions = Sessions(self._gateways)
        self._leased = LeasedByProcess()

    def close(self) -> None:
        """Ends its session and its connections. Leases that have not been released run out."""
        self._sessions.close()
        self._gateways.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self.close()

    def mkdir(
        self,
        path: str,
        *,
        parents: bool = False,
        data: bytes | None = None,
        **attributes: Unpack[Attributes],
    ) -> int:
        """Makes a directory, or at the top level a volume, and returns its ID.

        With `parents` it is `mkdir -p`, at one position, and may make the volume.
        """
        return self._write(
            "Mkdir",
            build(pb.MkdirRequest, path=path, parents=parents, data=data, **known(attributes)),
        ).id

    def create(
        self,
        path: str,
        *,
        size: int = 0,
        data: bytes | None = None,
        **attributes: Unpack[Attributes],
    ) -> int:
        """Makes a file, and returns its ID, which is also its first version."""
        request = build(pb.CreateRequest, path=path, size=size, data=data, **known(attributes))
        return self._write("Create", request).id

    def symlink(self, path: str, target: str, **attributes: Unpack[Attributes]) -> int:
        """Makes a symbolic link, which the service never follows, and returns its ID."""
        request = build(pb.SymlinkRequest, path=path, target=target, **known(attributes))
        return self._write("Symlink", request).id

    def set_attr(
        self,
        path: str,
        *,
        size: int | None = None,
        data: bytes | None = None,
        if_id: int | None = None,
        if_version: int | None = None,
        token: int | None = None,
        id: int | None = None,
        **attributes: Unpack[Attributes],
    ) -> int:
        """Raises the version, and returns it. Of `xattrs` it changes only the names that are given.

        With `id` and `token` it reaches that leased file even after renames within its volume.
        """
        request = build(
            pb.SetAttrRequest,
            path=path,
            size=size,
            data=data,
            remove_xattrs=removed_xattrs(attributes),
            if_id=if_id,
            if_version=if_version,
            token=token,
            id=id,
            **known(attributes),
        )
        return self._write("SetAttr", request).version

    def delete(
        self,
        path: str,
        *,
        recursive: bool = False,
        permanent: bool = False,
        if_id: int | None = None,
        if_version: int | None = None,
        token: int | None = None,
    ) -> None:
        """Removes a file, a link or an empty directory.

        With `recursive` it removes a whole subtree at once, and `permanent` keeps that out of the trash.
        """
        request = build(
            pb.DeleteRequest,
            path=path,
            recursive=recursive,
            permanent=permanent,
            if_id=if_id,
            if_version=if_version,
            token=token,
        )
        with self._leased.own().deleting(request):
            self._write("Delete", request)

    def rename(
        self,
        path: str,
        to: str,
        *,
        replace: bool = False,
        exchange: bool = False,
        if_id: int | None = None,
        if_version: int | None = None,
        token: int | None = None,
        to_if_id: int | None = None,
        to_if_version: int | None = None,
        to_token: int | None = None,
    ) -> int:
        """Atomic. Files and directories may cross volumes. Returns the version of what has moved."""
        request = build(
            pb.RenameRequest,
            path=path,
            to=to,
            replace=replace,
            exchange=exchange,
            if_id=if_id,
            if_version=if_version,
            token=token,
            to_if_id=to_if_id,
            to_if_version=to_if_version,
            to_token=to_token,
        )
        with self._leased.own().renaming(request):
            return self._write("Rename", request).version

    def commit(self, txn: Txn) -> Sequence[pb.TxnResult]:
        """Carries out all the steps at one position, and returns the result of each.

        If a step fails, none takes effect, and the error has that step's `index`.
        """
        request = build(pb.TxnRequest, ops=txn.ops)
        with self._leased.own().committing(request):
            return results_of(self._write("Txn", request))

    def import_entries(self, volume: str, entries: Iterable[pb.NewEntry]) -> pb.ImportResponse:
        """Adds up to 256 KiB of entries, skipping those whose names are taken.

        An entry that fails stops the import, and what came before it stays. So that raises nothing:
        check that `stopped` is empty in the answer.
        """
        return self._write("Import", build(pb.ImportRequest, path=volume, entries=entries))

    def stat(self, path: str, *, full: bool = False) -> pb.Attributes:
        """With `full` it gives `data`, `xattrs` and a link's `target` too."""
        return self._read("Stat", build(pb.StatRequest, path=path, full=full)).attributes

    def list(
        self, path: str, *, after: str | None = None, full: bool = False
    ) -> Iterator[pb.Entry]:
        """A directory's entries in byte order. Each page of up to 1,000 is a read of its own."""
        while True:
            page = self._read("List", build(pb.ListRequest, path=path, after=after, full=full))
            yield from page.entries
            if not page.more:
                return
            after = page.entries[-1].name

    def lease(self, path: str, ttl: float, *, if_id: int | None = None) -> Lease:
        """Takes the lease on a file for `ttl` seconds at a time, or raises `LeaseHeld`."""
        return Lease(self._sessions, self._leased.own(), path, ttl, self.timeout, if_id)

    def set_quota(
        self,
        path: str,
        *,
        names: int | None = None,
        bytes: int | None = None,
        if_id: int | None = None,
    ) -> None:
        """Replaces both limits on what is below a directory."""
        self._write(
            "QuotaSet", build(pb.QuotaSetRequest, path=path, names=names, bytes=bytes, if_id=if_id)
        )

    def quota(self, path: str) -> pb.QuotaGetResponse:
        return self._read("QuotaGet", build(pb.QuotaGetRequest, path=path))

    def set_trash(self, volume: str, keep_s: int) -> None:
        """Makes a volume keep what is deleted or replaced for so long. 0 empties its trash."""
        self._write("TrashSet", build(pb.TrashSetRequest, path=volume, keep_s=keep_s))

    def trash(self, volume: str, *, after: int | None = None) -> Iterator[pb.TrashEntry]:
        """What can be brought back, in the order of the IDs."""
        while True:
            page = self._read("TrashList", build(pb.TrashListRequest, path=volume, after=after))
            yield from page.entries
            if not page.more:
                return
            after = page.entries[-1].id

    def undelete(self, id: int, to: str) -> None:
        """Brings an entry back to a free path in its volume, with all that was below it."""
        self._write("Undelete", build(pb.UndeleteRequest, id=id, to=to))

    def watch(self, path: str, *, after: int | None = None) -> Watch:
        """Follows the changes at or below `path`, after a position or else from now."""
        return Watch(self._gateways, path, after, self.timeout)

    def stream(self, name: str) -> Stream:
        """Names a stream, in a cluster of the state machine `stream`. It need not exist yet."""
        return Stream(name, self._read, self._write)

    def streams(self, top: str = "") -> dict[str, StreamInfo]:
        """The stream `top` and those whose names begin with that and a `/`, or else all streams."""
        return list_streams(top, self._read)

    def _read(self, method: str, request):
        return self._gateways.call(method, request, time.monotonic() + self.timeout)

    def _write(self, method: str, request):
        return self._sessions.write(method, request, time.monotonic() + self.timeout)
