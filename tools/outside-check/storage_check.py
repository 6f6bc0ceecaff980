"""Judges the clients of `storage.py`."""

from __future__ import annotations

import math
from collections.abc import Iterator
from dataclasses import replace

from history import Call, History, grouped
from order_check import check_rising
from storage import ACCOUNTS, BALANCE, contents

Breaches = Iterator[tuple[str, str]]

# The trash's term is 2 s of log time, which runs no faster than the recorder's clock.
SURELY_KEPT_SECONDS = 1.9


def answered(history: History, *works: str) -> list[Call]:
    """A repeat gets the answer of whichever attempt ran, so each call is taken to begin with its first."""
    calls = [call for call in history.calls if call.work in works]
    attempts = grouped(calls, lambda call: (call.req["client"], call.req["seq"]) if "seq" in call.req else call)
    return [replace(each[-1], t0=each[0].t0) for each in attempts.values() if each[-1].settled]


def check_steps(history: History) -> Breaches:
    for call in answered(history, "store-step", "store-accounts", "store-job"):
        if not call.ok and (call.work == "store-step" or call.op in ("stat", "list")):
            yield "leases follow renames" if "id" in call.req else "whole transactions", f"{call}\n  must succeed"
        elif call.req.get("full"):
            entries = call.ans.get("entries", [call.ans])
            if not all(contents(entry["size"]).items() <= entry.items() for entry in entries):
                yield "whole records", f"{call}\n  has data that nobody wrote with that size"


def check_accounts(history: History) -> Breaches:
    calls = [call for call in answered(history, "store-accounts") if call.ok]
    for page in (call for call in calls if call.op == "list"):
        if sum(entry["size"] for entry in page.ans["entries"]) != BALANCE * len(ACCOUNTS):
            yield "whole transactions", f"{page}\n  shows a part of a transaction"
    guards = [(step["if_version"], call) for call in calls for step in call.req.get("ops", [])]
    for same in grouped(guards, lambda guard: guard[0]).values():
        if len(same) > 1:
            yield "whole transactions", f"{same[1][1]}\n  passed the same guard as {same[0][1]}"
    for name in ACCOUNTS:
        yield from check_never_falls("durable", {call: version_in(call, name) for call in calls})


def version_in(call: Call, name: str) -> int | None:
    if call.op == "list":
        return next((int(entry["version"]) for entry in call.ans["entries"] if entry["name"] == name), None)
    steps = enumerate(call.req["ops"])
    return next((int(call.ans["results"][at]["version"]) for at, step in steps if step["path"][-1] == name), None)


def check_never_falls(promise: str, values: dict[Call, int | None]) -> Breaches:
    known = {call: value for call, value in values.items() if value is not None}
    yield from check_rising(promise, list(known), lambda call, floor: known[call] if known[call] >= floor else None)


def check_jobs(history: History) -> Breaches:
    """No job commits after a later one has taken the lock, and the output is that of the last to commit."""
    calls = [call for call in answered(history, "store-job") if call.ok]

    def token_of(call: Call) -> int:
        return int(call.req["ops"][0]["token"] if call.op == "txn" else call.ans["size" if call.op == "stat" else "token"])

    for promise, other in (("fencing", "lease_acquire"), ("durable", "stat")):
        yield from check_never_falls(promise, {call: token_of(call) for call in calls if call.op in ("txn", other)})
    refused = {token_of(call) for call in answered(history, "store-job") if call.op == "txn" and not call.ok}
    for call in calls:
        if call.op == "stat" and token_of(call) in refused:
            yield "whole transactions", f"{call}\n  shows the output of a job that was refused"


def check_trash(history: History) -> Breaches:
    deletes: dict[int, Call] = {}
    for call in answered(history, "store-step", "store-trash"):
        if call.req.get("recursive"):
            deletes[call.req["if_id"]] = call
        elif call.op == "undelete":
            delete = deletes[call.req["id"]]
            may_be_gone = call.error == "not_found" and call.t1 - delete.t0 > SURELY_KEPT_SECONDS
            if call.ok == delete.req["permanent"] and not may_be_gone:
                yield "the trash", f"{call}\n  cannot follow {delete}"


def check_dead_files(history: History) -> Breaches:
    reports: dict[int, Call] = {}
    for call in answered(history, "store-dead"):
        reports.update({entry["id"]: reports.get(entry["id"], call) for entry in call.ans.get("entries", [])})
    steps = [call for call in answered(history, "store-step", "store-job") if call.ok]
    for call in steps:
        if call.op == "stat" and call.t0 > getattr(reports.get(call.ans["id"]), "t1", math.inf):
            yield "only dead files", f"{call}\n  shows a file that was reported by {reports[call.ans['id']]}"
    made = {call.ans["id"]: call for call in steps if call.op == "create"}
    for stock in history.notes("stock"):
        dead = made.keys() - stock["alive"]
        for file in reports.keys() - dead:
            yield "only dead files", f"{reports[file]}\n  reports {file}, which has not died"
        for file in dead - reports.keys():
            yield "every dead file", f"{made[file]}\n  made a file that has gone, and was never reported"


def check_storage_was_tried(history: History) -> Breaches:
    done = {(call.work, call.op) for call in history.calls if call.ok}
    wanted = {("store-accounts", "txn"), ("store-job", "txn"), ("store-trash", "undelete")}
    if history.notes("stock") and (missing := (wanted | {("store-step", "collect_forget")}) - done):
        yield "untried", f"none of {sorted(missing)} succeeded"


STORAGE_CHECKS = [check_steps, check_accounts, check_jobs, check_trash, check_dead_files, check_storage_was_tried]
