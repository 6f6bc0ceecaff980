"""The example's copy of a tree becomes equal to it, whatever changes while it is read."""

import contextlib
import random
import sys
from pathlib import Path

import pytest
from conftest import LONG

import gridlog
from gridlog import errors

sys.path.append(str(Path(__file__).parents[3] / "examples/tree-copy"))
from tree_copy import TreeCopy

TOP = "/acme/www/site"


class Disturbed:
    """A client before whose reads the tree changes, so many times."""

    def __init__(self, files, seed):
        self.files, self.random, self.left = files, random.Random(seed), 0
        self.watch = files.watch

    def path(self):
        top = self.random.choice([TOP] * 6 + ["/acme/staging", "/other/staging"])
        depth = self.random.choice([0] + [1, 2, 2, 3] * 4)
        return "/".join([top, *self.random.choices("abc", k=depth)])

    def change(self):
        files, path, to = self.files, self.path(), self.path()
        changes = [
            lambda: files.mkdir(path, parents=True),
            lambda: (files.mkdir(path, parents=True), files.create(f"{path}/f")),
            lambda: files.set_attr(path, owner=self.random.randrange(99)),
            lambda: files.rename(path, to, replace=True),
            lambda: files.rename(path, to, exchange=True),
            lambda: files.commit(gridlog.Txn().rename(path, to, exchange=True)),
            lambda: files.delete(path, recursive=True),
            lambda: [files.undelete(it.id, path) for it in list(files.trash("/acme"))[-1:]],
            lambda: files.rename("/acme/www", "/acme/old", exchange=True),
        ]
        with contextlib.suppress(errors.NoEffect):
            self.random.choice(changes)()

    def disturb(self):
        if self.left > 0:
            self.left -= 1
            self.change()

    def stat(self, path):
        self.disturb()
        return self.files.stat(path)

    def list(self, path):
        self.disturb()
        return self.files.list(path)


def listing(files, path):
    """Each name below `path`, with its attributes and the same for its children."""
    is_directory = files.stat(path).kind == files.stat("/").kind
    entries = files.list(path) if is_directory else []
    return {it.name: (it.attributes, listing(files, f"{path}/{it.name}")) for it in entries}


def contents(node):
    return {name: (it.attributes, contents(it)) for name, it in node.children.items()}


@pytest.fixture
def files(new_cluster):
    """It may use any volume, and set a trash."""
    with gridlog.Client(new_cluster().addresses, timeout=LONG) as client:
        yield client


@pytest.mark.parametrize("seed", range(4))
def test_a_copy_is_right_under_renames_and_exchanges(files, seed):
    for path in TOP, "/acme/old/site", "/acme/staging", "/other/staging":
        files.mkdir(path, parents=True)
    files.set_trash("/acme", 600)
    disturbed = Disturbed(files, seed)
    for _ in range(60):
        disturbed.change()
    disturbed.left = 20
    copy = TreeCopy(disturbed, TOP)
    changes = iter(copy.watch)

    def catch_up():
        files.mkdir(TOP, parents=True)
        version = files.set_attr(TOP)
        for change in changes:
            copy.apply(change)
            if change.version == version:
                return

    for _ in range(5):
        for _ in range(10):
            disturbed.change()
        disturbed.left = 10
        catch_up()
        disturbed.left = 0
        catch_up()
        assert contents(copy.root) == listing(files, TOP)
