"""Clusters on many hosts and zones, and what their grids look like."""

import itertools
from typing import Any

from .case import within
from .cluster import Hosts

counter = itertools.count()


def zoned(*counts: int) -> list[str]:
    """Lines of a hosts file, with so many hosts in each zone."""
    return [f"127.0.{zone}.{host} z{zone}" for zone, count in enumerate(counts, 1) for host in range(1, count + 1)]


def small(*layout: Any, hosts: list[str], settings: dict[str, Any] | None = None, **more: Any) -> Hosts:
    return Hosts(
        "--lanes",
        1,
        "--unbatchers",
        0,
        *layout,
        hosts=hosts,
        settings={"memory_limit_mib": 256, **(settings or {})},
        **more,
    )


def columns(cluster: Any) -> list[list[str]]:
    return cluster.status().get("grid", {}).get("columns", [])


def seats(cluster: Any) -> list[str]:
    return [name for column in columns(cluster) for name in column]


def on_host(cluster: Hosts, host: str) -> list[str]:
    return [name for name in cluster.members if cluster.host[name] == host]


def in_zone(cluster: Hosts, zone: str) -> list[str]:
    return [name for name, it in cluster.members.items() if it.get("zone") == zone]


def on_hosts(cluster: Hosts, prefix: str) -> list[str]:
    """The running nodes whose hosts begin so."""
    return [name for name in cluster.running if cluster.host[name].startswith(prefix)]


def troubles(cluster: Any) -> str:
    """What `gridlog health` says, on one line."""
    return " ".join(cluster.attempt("health").stdout.split())


def add(cluster: Hosts, role: str, host: str, port: int, *flags: Any) -> str:
    """Adds a node and starts it, and returns its name."""
    name = cluster.run("member", "add", role, "--address", f"{host}:{port}", "--no-wait", *flags).strip()
    cluster.host[name] = host
    cluster.start(name)
    return name


def serves(cluster: Any, seconds: float = 10) -> bool:
    """Whether a write is acknowledged and read back within so long."""

    def works() -> bool:
        path = f"/probe-{next(counter)}"
        return cluster.once("mkdir", timeout=2, path=path)["ok"] and cluster.once("stat", timeout=2, path=path)["ok"]

    return bool(within(seconds, works))
