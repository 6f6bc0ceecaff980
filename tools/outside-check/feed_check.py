"""Holds the change feed against the calls: no gap, no repeat, nothing invented, and in order."""

from collections import defaultdict

from history import READS

PROMISE = "change feed"


def identify(op, fields):
    """What a request and its change have in common, and no other write of these workloads has."""
    if op == "rename":
        return op, fields.get("from"), fields.get("to")
    return op, fields["path"], (fields.get("size"), fields.get("owner")) if op == "set_attr" else None


def as_seen_from(watched, call):
    """The request with the ends that lie outside the watched volume left out, or None."""
    ends = {end: call.req[end] for end in ("path", "from", "to") if end in call.req}
    inside = {end: path for end, path in ends.items() if watched == "/" or path.startswith(watched + "/")}
    return inside and {"size": call.req.get("size"), "owner": call.req.get("owner"), **inside}


def check_feed(history):
    # No watcher here falls anywhere near as far behind as a replica keeps.
    for failure in history.notes("watch-failed"):
        if "trimmed" in failure["said"]:
            yield PROMISE, f"the watch of {failure['path']} could not resume: {failure['said']}"
    stretches = defaultdict(list)
    for note in history.notes("change"):
        stretches[note["path"], note["stretch"]].append(note["change"])
    writes = [c for c in history.calls if c.work in ("register", "names", "shuttle", "volume") and c.op not in READS]
    for opened in history.notes("watching"):
        attempts = defaultdict(list)
        for call in writes:
            if fields := as_seen_from(opened["path"], call):
                attempts[identify(call.op, fields)].append(call)
        yield from check_stretch(opened, stretches[opened["path"], opened["stretch"]], attempts)


def check_stretch(opened, changes, attempts):
    position, seen, reached = opened["after"], set(), 0
    for change in changes:
        if change["position"] <= position:
            yield PROMISE, f"{change} came after position {position}"
        position = change["position"]
        where = change.get("path") or change.get("from") or change["to"]
        if "/end" in where:
            reached = float("inf")
            break
        if "/once" in where or change["op"].startswith("lease"):
            continue
        key = identify(change["op"], change)
        causes = [call for call in attempts.get(key, []) if call.may_have_happened]
        if key in seen or not causes:
            yield PROMISE, f"{change} is a repeat, or of a write that was never sent or was refused"
            continue
        seen.add(key)
        for call in (call for call in causes if call.ok):
            if call.t1 < reached or any(change[f] != call.ans[f] for f in ("id", "version") if f in call.ans):
                yield PROMISE, f"{change} is out of order with, or differs from, {call}"
        reached = max(reached, causes[0].t0)
    for key, calls in attempts.items():
        done = next((call for call in calls if call.ok), None)
        if done and key not in seen and opened["t"] < calls[0].t0 and done.t1 < reached:
            yield PROMISE, f"the watch of {opened['path']} missed {done}"
