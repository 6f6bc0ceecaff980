"""Requests whose effect depends on the log's format. In one format, every release must give them the same.

Whoever changes what a logged command does adds a function to `RULES`. It gets a volume of its own, which is
either whole or split at `m`, and a second one beside it.
"""

import base64
from collections.abc import Callable
from typing import Any

from .releases import FORMAT_4, FORMAT_5, NEW

Ask = Callable[..., dict[str, Any]]
DATA = base64.b64encode(b"x" * 4096).decode()


def empty_a_volume_into_its_trash(ask: Ask, volume: str, other: str) -> None:
    ask("trash_set", path=volume, keep_s=86400)
    file = ask("create", path=f"{volume}/report")
    ask("delete", path=f"{volume}/report")
    ask("delete", path=volume)
    ask("delete", path=volume, recursive=True)
    ask("undelete", id=file["id"], to=f"{volume}/back")


def collect_beside_a_trash(ask: Ask, volume: str, other: str) -> None:
    ask("collect_set", path=volume, on=True)
    for keep_s in 0, 86400, 0:
        for name in "az":
            ask("create", path=f"{volume}/{name}")
            ask("delete", path=f"{volume}/{name}", recursive=True, permanent=True)
        receipt = ask("collect_list", path=volume)["receipt"]
        ask("trash_set", path=volume, keep_s=keep_s)
        ask("collect_forget", path=volume, receipt=receipt)


def stop_collecting_with_dead_files(ask: Ask, volume: str, other: str) -> None:
    ask("collect_set", path=volume, on=True)
    ask("mkdir", path=f"{volume}/old")
    ask("create", path=f"{volume}/old/file", data=DATA)
    ask("delete", path=f"{volume}/old", recursive=True)
    ask("collect_set", path=volume, on=False)
    ask("delete", path=volume)
    ask("mkdir", path=volume)
    ask("collect_set", path=volume, on=True)


def delete_a_tree_with_a_lease(ask: Ask, volume: str, other: str) -> None:
    for keep_s in 0, 86400:
        ask("trash_set", path=volume, keep_s=keep_s)
        ask("mkdir", path=f"{volume}/work/jobs", parents=True)
        ask("create", path=f"{volume}/work/jobs/lock")
        ask("lease_acquire", path=f"{volume}/work/jobs/lock", ttl_ms=60_000)
        ask("delete", path=f"{volume}/work", recursive=True)


def undelete_a_tree_with_a_lease(ask: Ask, volume: str, other: str) -> None:
    ask("trash_set", path=volume, keep_s=86400)
    tree = ask("mkdir", path=f"{volume}/work")
    ask("create", path=f"{volume}/work/lock")
    ask("lease_acquire", path=f"{volume}/work/lock", ttl_ms=600_000)
    ask("delete", path=f"{volume}/work", recursive=True)
    ask("trash_set", path=volume, keep_s=3600)
    ask("undelete", id=tree["id"], to=f"{volume}/work")
    ask("set_attr", path=f"{volume}/work/lock")


def commit_across_a_boundary(ask: Ask, volume: str, other: str) -> None:
    paths = [f"{volume}/a", f"{volume}/zebra"]
    ask("txn", ops=[{"op": "create", "path": path} for path in paths])
    ask("txn", ops=[{"op": "lease_acquire", "path": path, "ttl_ms": 600_000} for path in paths])
    ask("mkdir", path=f"{volume}/zoo/cage/floor", parents=True)


def exchange_and_move_large_records(ask: Ask, volume: str, other: str) -> None:
    paths = [f"{volume}/a", f"{volume}/zebra", f"{other}/b"]
    for path in paths:
        ask("create", path=path, data=DATA)
        ask("mkdir", path=f"{path}-tree/below", parents=True)
    for source, target in zip(paths, paths[1:]):
        ask("rename", **{"from": source, "to": target}, exchange=True)
        ask("rename", **{"from": f"{source}-tree", "to": f"{target}-tree"}, exchange=True)
    for name in "pqrs":
        ask("create", path=f"{volume}/{name}", data=DATA)
    steps = [
        {"op": "check", "path": f"{volume}/p"},
        {"op": "rename", "from": paths[0], "to": paths[1], "exchange": True},
        {"op": "set_attr", "path": f"{volume}/q", "size": 7},
        {"op": "rename", "from": f"{volume}/r", "to": f"{volume}/c"},
        {"op": "delete", "path": f"{volume}/s"},
    ]
    ask("txn", ops=steps)
    ask("stat", path=f"{volume}/c")


def move_large_records_through_a_trash(ask: Ask, volume: str, other: str) -> None:
    ask("trash_set", path=volume, keep_s=86400)
    files = [ask("create", path=f"{volume}/{name}", data=DATA) for name in "abyz"]
    ask("rename", **{"from": f"{volume}/b", "to": f"{volume}/y"}, replace=True)
    for name, file in ("a", files[0]), ("z", files[3]):
        ask("delete", path=f"{volume}/{name}")
        ask("undelete", id=file["id"], to=f"{volume}/{name}")


def bury_a_file_under_a_floor(ask: Ask, volume: str, other: str) -> None:
    ask("collect_set", path=volume, on=True)
    ask("floor", path=volume)
    ask("create", path=f"{volume}/zebra")
    ask("delete", path=f"{volume}/zebra")
    ask("collect_list", path=volume)
    ask("collect_set", path=volume, on=True)


def keep_a_floor_through_other_changes(ask: Ask, volume: str, other: str) -> None:
    ask("collect_set", path=volume, on=True, overwrites=True)
    ask("floor", path=volume)
    ask("create", path=f"{volume}/zebra", data=DATA)
    ask("collect_set", path=volume, on=True)
    ask("set_attr", path=f"{volume}/zebra", data="")
    ask("collect_set", path=volume, on=False, force=True)
    ask("collect_set", path=volume, on=True)
    ask("delete", path=f"{volume}/zebra")
    ask("collect_set", path=volume, on=False, force=True)
    ask("delete", path=volume)


def take_a_floor_away(ask: Ask, volume: str, other: str) -> None:
    ask("collect_set", path=volume, on=True)
    for term in "1h", "0s", "1h", "0s":
        ask("floor", path=volume, term=term)
        ask("create", path=f"{volume}/zebra")
        ask("delete", path=f"{volume}/zebra")


def exchange_an_entry_with_itself(ask: Ask, volume: str, other: str) -> None:
    ask("rename", **{"from": volume, "to": volume}, exchange=True)
    ask("create", path=f"{volume}/zebra")
    ask("rename", **{"from": f"{volume}/zebra", "to": f"{volume}/zebra"}, exchange=True, token=1)


RULES = [
    empty_a_volume_into_its_trash,
    collect_beside_a_trash,
    stop_collecting_with_dead_files,
    delete_a_tree_with_a_lease,
    undelete_a_tree_with_a_lease,
    commit_across_a_boundary,
    exchange_and_move_large_records,
    move_large_records_through_a_trash,
    bury_a_file_under_a_floor,
    keep_a_floor_through_other_changes,
    take_a_floor_away,
    exchange_an_entry_with_itself,
]


def outcomes(cluster: Any, prefix: str) -> list[str]:
    """Sends all the requests, in new volumes whose names begin with `prefix`, and says how each ended."""
    client = cluster.client(timeout=60)
    found: list[str] = []

    def floor(path: str, term: str = "1h") -> dict[str, Any]:
        """Only the command line can ask for one. This release's cannot reach the older clusters, which have none."""
        program = cluster.program if cluster.program in (FORMAT_4, FORMAT_5) else NEW
        is_set, _ = cluster.give(program, "collect", "on", path, "--floor", term, "--timeout", "60")
        return {} if is_set else {"error": "a refusal"}

    def ask(op: str, **fields: Any) -> dict[str, Any]:
        answer: dict[str, Any] = floor(**fields) if op == "floor" else client(op, **fields)
        found.append(f"{rule.__name__}, {layout}: {op} gave {answer.get('error', 'ok')}")
        return answer

    for number, rule in enumerate(RULES):
        for layout in "whole", "split":
            volume, other = (f"/{prefix}-{number}-{layout}{end}" for end in ("", "-other"))
            for path in volume, other:
                client.must("mkdir", path=path)
            if layout == "split":
                cluster.run("split", volume, "--at", "m")
            rule(ask, volume, other)
    return found
