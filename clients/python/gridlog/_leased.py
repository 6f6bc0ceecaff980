"""What a client's own deletes and renames do to the files that it has leased."""

import contextlib
import threading
import weakref
from collections.abc import Iterator
from dataclasses import dataclass, field

from . import errors
from ._process import Process, this_process
from .v1 import namespace_pb2 as pb


@dataclass
class LeasedFile:
    # Where it may be, the oldest first. There are several while a rename has no definite answer.
    paths: tuple[str, ...]
    # How many calls that would remove it are in flight.
    removals: int = 0
    is_removed: bool = False
    lost: threading.Event = field(default_factory=threading.Event)


class LeasedFiles:
    """The files that one process has leased through one client, by token."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._by_token = weakref.WeakValueDictionary[int, LeasedFile]()

    def add(self, token: int, path: str) -> LeasedFile:
        """It is followed for as long as the caller keeps it."""
        with self._lock:
            file = self._by_token[token] = LeasedFile((path,))
        return file

    @contextlib.contextmanager
    def deleting(self, request: pb.DeleteRequest) -> Iterator[None]:
        """Surrounds a delete. It gives a recursive one the tokens of the leases below its path."""
        if request.recursive:
            with self._lock:
                for token, file in self._by_token.items():
                    if any(it.startswith(f"{request.path}/") for it in file.paths):
                        request.lease_tokens.append(token)
        with contextlib.ExitStack() as stack:
            for token in [request.token, *request.lease_tokens]:
                stack.enter_context(self.removing(token))
            yield

    @contextlib.contextmanager
    def renaming(self, request: pb.RenameRequest) -> Iterator[None]:
        path, to, to_token = request.path, request.to, request.to_token
        if path == to:
            # That changes nothing, and the service does not look at its tokens.
            yield
            return
        other = self.moving(to, path, to_token) if request.exchange else self.removing(to_token)
        with self.moving(path, to, request.token), other:
            yield

    @contextlib.contextmanager
    def committing(self, request: pb.TxnRequest) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for op in request.ops:
                stack.enter_context(self.deleting(op.delete))
                stack.enter_context(self.renaming(op.rename))
            yield

    @contextlib.contextmanager
    def removing(self, token: int) -> Iterator[None]:
        """Surrounds a write that deletes or replaces the file with this token."""
        with self._lock:
            file = self._by_token.get(token) or LeasedFile(())
            file.removals += 1
        try:
            yield
            file.is_removed = True
            file.lost.set()
        except errors.NoEffect:
            raise
        except BaseException:
            file.lost.set()
            raise
        finally:
            with self._lock:
                file.removals -= 1

    @contextlib.contextmanager
    def moving(self, path: str, to: str, token: int) -> Iterator[None]:
        """Surrounds a rename. If its outcome stays in doubt, a file is looked for at both paths."""
        with self._lock:
            moves = [(file, file.paths, new) for file, new in self._moved(path, to, token)]
            for file, _, new in moves:
                file.paths = _joined(file.paths, new)
        try:
            yield
        except errors.NoEffect:
            with self._lock:
                for file, old, new in moves:
                    kept = tuple(it for it in file.paths if it in old or it not in new)
                    file.paths = kept or file.paths
            raise
        with self._lock:
            for file, old, new in moves:
                # The token shows that this very file has moved, wherever it was thought to be.
                left = [it for it in old if token or it.startswith(f"{path}/")]
                file.paths = _joined(tuple(it for it in file.paths if it not in left), new)

    def _moved(
        self, path: str, to: str, token: int
    ) -> Iterator[tuple[LeasedFile, tuple[str, ...]]]:
        """A leased file moves with its token, or without one as part of a directory."""
        if token:
            if file := self._by_token.get(token):
                yield file, (to,)
            return
        for file in self._by_token.values():
            if below := [it for it in file.paths if it.startswith(f"{path}/")]:
                yield file, tuple(to + it.removeprefix(path) for it in below)


class LeasedByProcess:
    """A forked process has no leases, and might inherit a lock that no thread of its own holds."""

    def __init__(self) -> None:
        self._all: dict[Process, LeasedFiles] = {}

    def own(self) -> LeasedFiles:
        process = this_process()
        return self._all.get(process) or self._all.setdefault(process, LeasedFiles())


def _joined(paths: tuple[str, ...], more: tuple[str, ...]) -> tuple[str, ...]:
    return paths + tuple(it for it in more if it not in paths)
