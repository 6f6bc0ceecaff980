"""The example store of examples/blob-store, on a cluster and then on its restored backup."""

import importlib
import os
import sys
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
