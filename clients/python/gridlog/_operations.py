"""The operations that make one call each. `Client`, `AsyncClient` and `Batch` all have them."""

import inspect
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Unpack

from . import _reads
from ._attributes import Attributes, known, removed_xattrs
from ._leased import Change, LeasedByProcess
from ._pages import AsyncItems
from ._requests import Send, build
from .txn import Txn, results_of
from .v1 import namespace_pb2 as pb


class Operations:
    def __init__(self, read: Send, write: Send, leased: LeasedByProcess):
        self._read, self._write, self._leased = read, write, leased

    async def mkdir(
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
        return (
            await self._write(
                "Mkdir",
                build(pb.MkdirRequest, path=path, parents=parents, data=data, **known(attributes)),
            )
        ).id

    async def create(
        self,
        path: str,
        *,
        size: int = 0,
        data: bytes | None = None,
        **attributes: Unpack[Attributes],
    ) -> int:
        """Makes a file, and returns its ID, which is also its first version."""
        request = build(pb.CreateRequest, path=path, size=size, data=data, **known(attributes))
        return (await self._write("Create", request)).id

    async def symlink(self, path: str, target: str, **attributes: Unpack[Attributes]) -> int:
        """Makes a symbolic link, which the service never follows, and returns its ID."""
        request = build(pb.SymlinkRequest, path=path, target=target, **known(attributes))
        return (await self._write("Symlink", request)).id

    async def set_attr(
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

        With `id` and `token` it reaches that leased file even after renames.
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
        return (await self._write("SetAttr", request)).version

    async def delete(
        self,
        path: str,
        *,
        recursive: bool = False,
        permanent: bool = False,
        break_leases: bool = False,
        if_id: int | None = None,
        if_version: int | None = None,
        token: int | None = None,
    ) -> None:
        """Removes a file, a link or an empty directory.

        With `recursive` it removes a whole subtree at once, and `permanent` keeps that out of the trash.
        This client's leases in the subtree end. Any other raises `LeaseHeld`, unless `break_leases`.
        """
        request = build(
            pb.DeleteRequest,
            path=path,
            recursive=recursive,
            permanent=permanent,
            break_leases=break_leases,
            if_id=if_id,
            if_version=if_version,
            token=token,
        )
        send = partial(self._write, "Delete", request)
        await self._leased.own().make(Change([request], []), send, self._write)

    async def rename(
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
        send = partial(self._write, "Rename", request)
        return (await self._leased.own().make(Change([], [request]), send, self._write)).version

    async def commit(self, txn: Txn) -> Sequence[pb.TxnResult]:
        """Carries out all the steps at one position, and returns the result of each.

        If a step fails, none takes effect, and the error has that step's `index`.
        """
        request = build(pb.TxnRequest, ops=txn.ops)
        change = Change((op.delete for op in request.ops), (op.rename for op in request.ops))

        async def send() -> Sequence[pb.TxnResult]:
            return results_of(await self._write("Txn", request))

        return await self._leased.own().make(change, send, self._write)

    async def import_entries(
        self, volume: str, entries: Iterable[pb.NewEntry]
    ) -> pb.ImportResponse:
        """Adds up to 256 KiB of entries, skipping those whose names are taken.

        An entry that fails stops the import, and what came before it stays. So that raises nothing:
        check that `stopped` is empty in the answer.
        """
        return await self._write("Import", build(pb.ImportRequest, path=volume, entries=entries))

    async def stat(self, path: str, *, full: bool = False) -> pb.Attributes:
        """With `full` it gives `data`, `xattrs` and a link's `target` too."""
        return (await self._read("Stat", _reads.stat(path, full=full))).attributes

    async def set_quota(
        self,
        path: str,
        *,
        names: int | None = None,
        bytes: int | None = None,
        if_id: int | None = None,
    ) -> None:
        """Replaces both limits on what is below a directory."""
        await self._write(
            "QuotaSet", build(pb.QuotaSetRequest, path=path, names=names, bytes=bytes, if_id=if_id)
        )

    async def quota(self, path: str) -> pb.QuotaGetResponse:
        return await self._read("QuotaGet", _reads.quota(path))

    async def set_trash(self, volume: str, keep_s: int) -> None:
        """Makes a volume keep what is deleted or replaced for so long. 0 empties its trash."""
        await self._write("TrashSet", build(pb.TrashSetRequest, path=volume, keep_s=keep_s))

    async def undelete(self, id: int, to: str) -> None:
        """Brings an entry back to a free path in its volume, with all that was below it."""
        await self._write("Undelete", build(pb.UndeleteRequest, id=id, to=to))

    async def set_collection(
        self, volume: str, on: bool, *, overwrites: bool = False, force: bool = False
    ) -> None:
        """Makes a volume report the files that have gone for good.

        With `overwrites` it also reports the former data of each file that is given other data.
        Turning it off raises `NotEmpty` while deleted files have yet to be collected. With `force` it
        forgets those.
        """
        request = build(
            pb.CollectSetRequest, path=volume, on=on, overwrites=overwrites, force=force
        )
        await self._write("CollectSet", request)

    async def dead_page(
        self, volume: str, *, min_age_s: int = 0, after: str | None = None
    ) -> pb.CollectListResponse:
        """Up to 1,000 dead files as `entries`, and their `receipt`. An empty page is the last."""
        request = build(pb.CollectListRequest, path=volume, min_age_s=min_age_s, after=after or "")
        return await self._read("CollectList", request)

    async def forget(self, volume: str, receipt: str) -> bool | None:
        """Forgets the dead files of one page, whose contents have been erased.

        Returns whether it did: if a part of the page has gone, the rest is listed again. A cluster
        of log format 5 does not say, and gives `None`.
        """
        request = build(pb.CollectForgetRequest, path=volume, receipt=receipt)
        answer = await self._write("CollectForget", request)
        return answer.forgotten if answer.HasField("forgotten") else None

    async def list_page(
        self, path: str, *, after: str | None = None, full: bool = False
    ) -> pb.ListResponse:
        """Up to 1,000 of a directory's `entries`, in byte order, and whether there are `more`."""
        return await self._read("List", _reads.list_page(path, after=after, full=full))

    def _list(self, path: str, after: str | None, full: bool) -> AsyncItems[pb.Entry]:
        async def fetch() -> tuple[Sequence[pb.Entry], bool]:
            nonlocal after
            page = await self.list_page(path, after=after, full=full)
            after = page.entries[-1].name if page.more else None
            return page.entries, page.more

        return AsyncItems(fetch)

    async def scan_page(
        self,
        path: str,
        *,
        start: str = "",
        prefix: str = "",
        limit: int | None = None,
        full: bool = False,
    ) -> pb.ScanResponse:
        """Up to 4,000 of the `entries` below a directory, each with its relative path as its `name`.

        The next page starts at `next`. A page may be short or empty, and is the last only if that is "".
        """
        request = _reads.scan_page(path, start=start, prefix=prefix, limit=limit, full=full)
        return await self._read("Scan", request)

    def _scan(
        self, path: str, start: str, prefix: str, limit: int | None, full: bool
    ) -> AsyncItems[pb.Entry]:
        async def fetch() -> tuple[Sequence[pb.Entry], bool]:
            nonlocal start
            page = await self.scan_page(path, start=start, prefix=prefix, limit=limit, full=full)
            start = page.next
            return page.entries, page.HasField("next")

        return AsyncItems(fetch)

    def _trash(self, volume: str, after: int | None) -> AsyncItems[pb.TrashEntry]:
        async def fetch() -> tuple[Sequence[pb.TrashEntry], bool]:
            nonlocal after
            page = await self._read(
                "TrashList", build(pb.TrashListRequest, path=volume, after=after)
            )
            after = page.entries[-1].id if page.more else None
            return page.entries, page.more

        return AsyncItems(fetch)


def require_finished(erasing: object) -> None:
    """Takes what a collector's `erase` has returned, before its page is forgotten."""
    if inspect.isawaitable(erasing) or inspect.isgenerator(erasing) or inspect.isasyncgen(erasing):
        raise TypeError("`erase` has returned a coroutine or a generator, which has not run")
