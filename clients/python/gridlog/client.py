"""The operations."""

import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Self, Unpack

from ._attributes import Attributes, known
from ._gateways import Gateways
from ._leased import LeasedByProcess
from ._requests import build
from ._sessions import Sessions
from ._tls import Tls
from .lease import Lease
from .stream import Stream, list_streams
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
        self, path: str, *, data: bytes | None = None, **attributes: Unpack[Attributes]
    ) -> int:
        """Makes a directory, or at the top level a volume, and returns its ID."""
        return self._write(
            "Mkdir", build(pb.MkdirRequest, path=path, data=data, **known(attributes))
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
        **attributes: Unpack[Attributes],
    ) -> int:
        """Raises the version, and returns it. Of `xattrs` it changes only the names that are given."""
        xattrs = attributes.get("xattrs") or {}
        request = build(
            pb.SetAttrRequest,
            path=path,
            size=size,
            data=data,
            remove_xattrs=[name for name, value in xattrs.items() if value is None],
            if_id=if_id,
            if_version=if_version,
            token=token,
            **known(attributes),
        )
        return self._write("SetAttr", request).version

    def delete(
        self,
        path: str,
        *,
        if_id: int | None = None,
        if_version: int | None = None,
        token: int | None = None,
    ) -> None:
        """Removes a file, a link or an empty directory."""
        request = build(
            pb.DeleteRequest, path=path, if_id=if_id, if_version=if_version, token=token
        )
        with self._leased.own().removing(request.token):
            self._write("Delete", request)

    def rename(
        self,
        path: str,
        to: str,
        *,
        replace: bool = False,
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
            if_id=if_id,
            if_version=if_version,
            token=token,
            to_if_id=to_if_id,
            to_if_version=to_if_version,
            to_token=to_token,
        )
        if request.path == request.to:
            # That changes nothing, and the service does not look at its tokens.
            return self._write("Rename", request).version
        leased = self._leased.own()
        with (
            leased.moving(request.path, request.to, request.token),
            leased.removing(request.to_token),
        ):
            return self._write("Rename", request).version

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
