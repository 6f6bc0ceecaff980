"""Copies of a cluster's certificates, which later revocations in other copies do not reach."""

import os
import shutil
from typing import Any


def own_config(cluster: Any, holder: str) -> str:
    """A configuration with its own `certs`, as on another machine."""
    shutil.copytree(f"{cluster.dir}/certs", cluster.path(holder, "certs"))
    return os.fspath(shutil.copy(cluster.config, cluster.path(holder)))


def remove_unrevoked(cluster: Any, name: str, *flags: str) -> None:
    """Removes a node from an operator's machine whose `ca.pem` is copied nowhere."""
    cluster.run("member", "remove", name, *flags, config=own_config(cluster, f"remover-of-{name}"))
