"""Keeps a copy of a directory tree in memory, by the change feed.

A listing is not of one position, so the copy may already have any change that the feed then gives.
Repeating a rename or an exchange on it would damage it. So a change only says which paths to read again.
Whatever changes after it has been read has a later event, and is read once more.
"""

from dataclasses import dataclass, field

import gridlog
from gridlog import errors
from gridlog.v1 import namespace_pb2 as pb

# These can bring entries below their paths, and do not name them.
BRING_SUBTREES = {
    pb.Change.OP_RENAME,
    pb.Change.OP_EXCHANGE,
    pb.Change.OP_UNDELETE,
    pb.Change.OP_IMPORT,
}
GONE = (errors.NotFound, errors.NotADirectory)


def is_in_reach(path: str) -> bool:
    """A rename can make a path too long for any request."""
    return len(path.encode()) <= 4096


@dataclass
class Node:
    attributes: pb.Attributes
    children: dict[str, "Node"] = field(default_factory=dict)


class TreeCopy:
    """The tree at `top`, which is a volume or a path in one. It need not exist.

    Pass each change of `watch` to `apply`. Once all have been applied, the copy equals the tree.
    After `errors.Trimmed`, make a new copy. If `apply` fails, call it again with the same change.
    Like any reader, it sees nothing inside a directory that is out of reach, until that is moved back.
    """

    def __init__(self, files: gridlog.Client, top: str) -> None:
        self.files, self.top = files, top
        # The watch comes first, so that it has every change that the listing may miss.
        self.watch = files.watch(top)
        self.root = self._read(top, None)

    def apply(self, change: pb.Change) -> None:
        for step in change.steps or [change]:
            # An end of a rename that is in another volume is empty.
            for path in filter(None, [step.path, step.to]):
                with_subtree = step.op in BRING_SUBTREES
                if f"{self.top}/".startswith(f"{path}/"):
                    self._refresh([], with_subtree)
                elif path.startswith(f"{self.top}/"):
                    self._refresh(path[len(self.top) + 1 :].split("/"), with_subtree)

    def _refresh(self, names: list[str], with_subtree: bool) -> None:
        """Reads the entry at these names again, or else the first one above it that is unknown."""
        if self.root is None or not names:
            self.root = self._read(self.top, None if with_subtree else self.root)
            return
        parent, depth = self.root, 0
        while depth < len(names) - 1 and names[depth] in parent.children:
            parent, depth = parent.children[names[depth]], depth + 1
        name, path = names[depth], "/".join([self.top, *names[: depth + 1]])
        if node := self._read(path, None if with_subtree else parent.children.get(name)):
            parent.children[name] = node
        else:
            parent.children.pop(name, None)

    def _read(self, path: str, known: Node | None) -> Node | None:
        """Reads an entry, and all below it unless it is the one that is `known`."""
        if not is_in_reach(path):
            return known
        try:
            top = Node(self.files.stat(path))
        except GONE:
            return None
        if known and known.attributes.id == top.attributes.id:
            return Node(top.attributes, known.children)
        unlisted = [(path, top)]
        while unlisted:
            path, node = unlisted.pop()
            if node.attributes.kind == pb.KIND_DIRECTORY and is_in_reach(path):
                node.children = self._list(path)
                unlisted += [(f"{path}/{name}", child) for name, child in node.children.items()]
        return top

    def _list(self, path: str) -> dict[str, Node]:
        try:
            return {entry.name: Node(entry.attributes) for entry in self.files.list(path)}
        except GONE:
            return {}
