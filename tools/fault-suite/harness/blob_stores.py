"""The example store of examples/blob-store, on a cluster and then on its restored backup."""

import importlib
import os
import random
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .cluster import SMALL, Launched, site
from .languages import gridlog

sys.path.insert(0, os.path.abspath("examples/blob-store"))

BlobStore = importlib.import_module("blob_store").BlobStore

CONTENTS = Path(site.path("contents"))
BACKUP = site.path("backups", "monday")


def new_cluster() -> Launched:
    cluster = Launched(*SMALL, "--lanes", "1")
    cluster.run("mkdir", "/acme")
    cluster.run("collect", "on", "/acme")
    return cluster


def restored_cluster() -> Launched:
    site.restore(BACKUP, "restored")
    return Launched(name="restored")


def store_on(cluster: Launched) -> Any:
    return BlobStore(gridlog.Client([cluster.gateway()[0]]), "/acme", CONTENTS)


def has_contents(store: Any, path: str) -> bool:
    try:
        store.read(path)
    except FileNotFoundError:
        return False
    return True


def abuse(store: Any, paths: list[str]) -> None:
    """Makes one random change among these files, or deletes a whole directory of them."""
    path, other = random.sample(paths, 2)
    folder = path.rpartition("/")[0]
    store.files.mkdir(folder, parents=True)
    match random.randrange(20):
        case 0:
            store.files.delete(folder, recursive=True, permanent=random.random() < 0.5)
        case 1 | 2 | 3:
            store.files.rename(path, other, replace=True)
        case 4 | 5:
            store.files.delete(path)
        case _:
            store.write(path, b"today")


def keep(work: Callable[[], object], stop: threading.Event) -> threading.Thread:
    """Repeats `work` in a thread until `stop` is set, whatever the cluster refuses."""

    def loop() -> None:
        while not stop.wait(0.02):
            try:
                work()
            except (gridlog.errors.Error, FileNotFoundError):
                pass

    thread = threading.Thread(target=loop, daemon=True)
    thread.start()
    return thread
