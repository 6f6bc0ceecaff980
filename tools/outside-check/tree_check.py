"""Judges the clients of tree.py: where entries live must not show in any answer."""

import bisect
from dataclasses import replace

from history import grouped
from order_check import check_register, check_rising
from tree import BEADS, CARAVAN_LIMIT, beads_after, cargo
from workloads import FILE_BYTES, VOLUMES


def check_steps(promise, calls, step_of, fits):
    """One client takes steps, each a rename. Every answer must fit one step, and steps must rise."""
    renames = [call for call in calls if call.op == "rename" and call.may_have_happened]
    begun = [call.t0 for call in renames]

    def place(call, floor):
        if call.op == "rename":  # A repeat finds that its first attempt has taken the step.
            step = step_of(call)
            return step if (step > floor if call.ok else call.error == "not_found" and was_in_doubt(call)) else None
        index = bisect.bisect(begun, call.t1)
        ceiling = step_of(renames[index - 1]) if index else 0
        return next((step for step in range(floor, ceiling + 1) if fits(call, step)), None)

    def was_in_doubt(call):
        return call.path in doubted

    doubted = {call.path for call in renames if not call.ok}
    yield from check_rising(promise, [call for call in calls if call.settled], place)


def is_page_of(call, names):
    rest, limit = names[bisect.bisect(names, call.req.get("after", "")):], call.req.get("limit", 1000)
    return call.ok and [entry["name"] for entry in call.ans["entries"]] == rest[:limit] and call.ans["more"] == (len(rest) > limit)


def use_of(call):
    return call.ans.get("used_names"), call.ans.get("used_bytes")


def check_abaci(history):
    def fits(call, step):
        return is_page_of(call, beads_after(step)) if call.op == "list" else use_of(call) == (BEADS, BEADS * FILE_BYTES)

    for calls in grouped(history.of("abacus"), lambda call: call.path.split("/")[1]).values():
        yield from check_steps("joined pages", calls, lambda rename: int(rename.path.rsplit("-", 1)[1]) + 1, fits)
        yield from check_ids_stay(calls, lambda name: int(name.split("-")[1]) % BEADS)


def check_ids_stay(calls, identify):
    ids = {}
    for call in calls:
        for entry in call.ans.get("entries", []):
            if ids.setdefault(identify(entry["name"]), entry["id"]) != entry["id"]:
                yield "atomic rename", f"{call}\n  gives {entry['name']} a new id"


def check_caravans(history):
    for road, calls in grouped(history.of("caravan"), lambda call: call.path.split("/")[2]).items():
        n = int(road.removeprefix("road"))
        names = sorted([*cargo(n), "register"])
        hop_of = lambda rename: int(rename.req["to"].rsplit("/", 1)[1])
        yield from check_steps("directories move whole", calls, hop_of, lambda call, hop: fits_hop(call, hop, names))
        yield from check_ids_stay(calls, lambda name: name if name in names else "the caravan")
        register = [as_register(c) for c in calls if c.path.endswith("/register") and c.error != "not_found"]
        yield from check_moving_register(history, register)
        for pages in grouped((c for c in calls if c.copy and c.op == "list" and c.path.endswith(road)), lambda call: call.t0).values():
            if (copies := sum(len(page.ans.get("entries", [])) for page in pages)) != 1:
                yield "backup", f"a restored backup has {copies} of the caravan on {road}"


def check_moving_register(history, calls):
    """The versions that are shown must rise, and those that are stored must pair off with the writes."""
    def place(call, floor):
        return call.ans["version"] if call.ans["version"] >= floor + (call.op == "set_attr") else None

    yield from check_rising("linearizable", [call for call in calls if call.ok], place)
    yield from check_register(with_stored_versions(history, calls))


def with_stored_versions(history, calls):
    """A file that format 3 last wrote shows the position of its directory's latest rename in format 4.

    Each answer that shows exactly that position, as the feed gives it, gets the version of that last write instead."""
    if not (upgrades := history.notes("upgrading")):
        return calls
    upgraded_at, changes = upgrades[0]["t"], [note["change"] for note in history.notes("change")]
    writes = [call for call in history.of("caravan") if call.may_have_happened]
    old_owners = {call.req["owner"] for call in writes if call.op == "set_attr" and call.t0 < upgraded_at}
    new_paths = {call.req["to"] for call in writes if call.op == "rename" and call.t1 > upgraded_at}
    counts = {0: 1} | {change["owner"]: change["version"] for change in changes if change.get("owner") in old_owners}
    moved_at = {f"{change['to']}/register": change["position"] for change in changes if change.get("to") in new_paths}

    def stored(call):
        is_raised = call.ok and call.op == "stat" and call.ans["owner"] in counts and call.ans["version"] == moved_at.get(call.path)
        return replace(call, ans=call.ans | {"version": counts[call.ans["owner"]]}) if is_raised else call

    return [stored(call) for call in calls]


def fits_hop(call, hop, names):
    _, volume, _, *below = call.path.split("/")
    files = len(names) - 1
    if not below:
        is_here = volume.endswith(f"-{hop % VOLUMES}")
        if call.op == "list":
            return is_page_of(call, [str(hop)] * is_here)
        return use_of(call) == (is_here * (files + 2), is_here * files * FILE_BYTES)
    if below[0] != str(hop):
        return call.error == "not_found"
    if call.op == "quota_get":
        return use_of(call) == (files + 1, files * FILE_BYTES) and call.ans["names"] == CARAVAN_LIMIT
    return is_page_of(call, names) if call.op == "list" else call.ok


def as_register(call):
    """Its owner is written, and not its size, so that the caravan's use stays the same."""
    return replace(call, req=call.req | {"size": call.req.get("owner")}, ans=call.ans | {"size": call.ans.get("owner")})


def check_tides(history):
    """Each name is made once and deleted once, so only the repeat of a write that was left in doubt may fail."""
    doubted = set()
    for call in history.of("tide"):
        is_repeat = (call.op, call.path) in doubted and call.error == {"create": "exists", "delete": "not_found"}.get(call.op)
        if call.settled and not call.ok and not is_repeat:
            yield "at most once", f"{call}\n  has no explanation"
        if call.may_have_happened and not call.ok:
            doubted.add((call.op, call.path))


def check_replays(history):
    for note in history.notes("replay"):
        is_outage = not note["seen"] and note["said"].startswith(("error: unavailable", "error: overloaded"))
        if note["seen"] != note["written"] and not is_outage:
            yield "change feed", f"a watch gave {note['seen']}\n  for {note['written']}, and said {note['said']}"


def check_restored_use(history):
    """Nothing writes to a restored cluster, so each directory's use is exactly what it lists."""
    for (path, _), calls in grouped((c for c in history.of("names") if c.copy and c.ok), lambda call: (call.path, call.t0)).items():
        listed = sum(len(call.ans["entries"]) for call in calls if call.op == "list")
        for call in calls:
            if call.op == "quota_get" and use_of(call) != (listed, listed * FILE_BYTES):
                yield "backup", f"{call}\n  but the restored {path} lists {listed} files"


def check_tree_was_tried(history):
    """Only here is the system's word taken, and only to fail a run that would prove too little."""
    for note in history.notes("counts"):
        for name in note["wanted"]:
            if not note["counts"].get(name):
                yield "untried", f"the cluster counted no `{name}`, so that is untried"
    if not history.notes("start")[0].get("is_tree"):
        return
    if not any(note["status"] == 0 for note in history.notes("split")):
        yield "untried", "no `gridlog split` succeeded, so that is untried"
    has_shards = not history.notes("start")[0].get("is_one_shard")
    if has_shards and len({volume for note in history.notes("spread") for volume in note["volumes"]}) < VOLUMES:
        yield "untried", "some recorded volume was never seen on several shards, so that is untried"
    if not any(note["seen"] for note in history.notes("replay")):
        yield "untried", "no tide was watched, so that is untried"
    wanted = [("abacus", "rename", None), ("caravan", "rename", None), ("caravan", "set_attr", None)]
    for work, op, error in wanted + [("names", "create", "quota_exceeded")]:
        if not any(c.op == op and c.error == error and (work != "names" or "/roomy/" in c.path) for c in history.of(work)):
            yield "untried", f"no {op} of the workload `{work}` gave {error or 'ok'}, so it proves nothing"


TREE_CHECKS = [check_abaci, check_caravans, check_tides, check_replays, check_restored_use, check_tree_was_tried]
