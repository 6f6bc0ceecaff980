"""Holds the change feed against the calls: no gap, no repeat, nothing invented, and in order."""

from collections import Counter, defaultdict

from history import READS, grouped

PROMISE = "change feed"
JUDGED_ONE_BY_ONE = ("register", "names", "shuttle", "volume", "abacus", "caravan", "tide")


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
    for failure in history.notes("watch-failed"):
        # A watch may fail to open in an outage. Nothing else is excused, least of all `trimmed`.
        if not failure["said"].startswith(("error: unavailable", "error: overloaded")):
            yield PROMISE, f"the watch of {failure['path']} failed: {failure['said']}"
    for resumed in history.notes("resumed"):
        if resumed["differs"]:
            yield PROMISE, "resumed after {after}, the watch of {path} gave {differs[0]}\n  for {differs[1]}".format(**resumed)
    notes = grouped(history.notes("change"), lambda note: note["path"])
    feeds = {opened["path"]: [note["change"] for note in notes[opened["path"]]] for opened in history.notes("watching")}
    writes = [c for c in history.calls if c.work in JUDGED_ONE_BY_ONE and c.op not in READS]
    for opened in history.notes("watching"):
        watched, attempts = opened["path"], defaultdict(list)
        for call in writes:
            if fields := as_seen_from(watched, call):
                attempts[identify(call.op, fields)].append(call)
        yield from check_changes(opened, feeds[watched], attempts)
        inside = lambda *works: [c for work in works for c in history.of(work) if as_seen_from(watched, c)]
        yield from check_lease_events(feeds[watched], inside("lease"))
        yield from check_counters(feeds[watched], inside("once", "tally"))
        if watched != "/" and "/" in feeds:
            yield from check_same_positions(watched, feeds[watched], feeds["/"])


def check_library_watch(history):
    """A watch through the gateways gives the same positions as `gridlog watch`, up to the change that ends the run."""
    for opened, watched in zip(history.notes("library-watching"), history.notes("library-watched")):
        theirs = [note["change"]["position"] for note in history.notes("change") if note["path"] == opened["path"]]
        for ours, expected in zip(watched["positions"], (position for position in theirs if position > opened["after"])):
            if ours != expected:
                yield PROMISE, f"the {opened.get('library')} library's watch of {opened['path']} gave the change at {ours}, and not that at {expected}"
                break
        if not watched["has_ended"]:
            yield "keeps working", f"the {opened.get('library')} library's watch of {opened['path']} never reached the end of the feed"


def check_lease_events(changes, calls):
    """A token is acquired once, and renewed and released at most once, in these workloads."""
    seen = Counter((c["op"], c["path"], c["token"]) for c in changes if c["op"].startswith("lease"))
    sent = {(c.op, c.path, c.req.get("token") or c.ans.get("token")): c for c in calls if c.may_have_happened}
    for key, count in seen.items():
        if count > 1 or key not in sent and key[0] != "lease_acquire":
            yield PROMISE, f"{key} is a repeat, or of a write that was never sent or was refused"
    for key, call in sent.items():
        if call.ok and key not in seen:
            yield PROMISE, f"a watch missed {call}"
    unclaimed = [key for key in seen if key not in sent and key[0] == "lease_acquire"]
    doubts = sum(c.op == "lease_acquire" and c.may_have_happened and not c.ok for c in calls)
    if len(unclaimed) > doubts:
        yield PROMISE, f"nobody was told of the grants {unclaimed}, and only {doubts} requests were left in doubt"


def check_counters(changes, calls):
    """However often a session's write is sent, it is shown once: with its answer's version, if it has an answer."""
    shown = grouped((c for c in changes if c["op"] == "set_attr" and "/once" in c["path"]), lambda change: change["path"])
    sent = grouped((c for c in calls if c.op == "set_attr" and c.may_have_happened), lambda call: call.path)
    for path in shown.keys() | sent.keys():
        versions = [change["version"] for change in shown[path]]
        if versions != sorted(set(versions)):
            yield PROMISE, f"the versions of {path} did not rise"
        answered = {call.ans["version"]: call for call in sent[path] if call.ok}
        for version in answered.keys() - set(versions):
            yield PROMISE, f"a watch missed {answered[version]}"
        doubts = {call.req["seq"] for call in sent[path]} - {call.req["seq"] for call in sent[path] if call.ok}
        if len(unclaimed := set(versions) - answered.keys()) > len(doubts):
            yield "at most once", f"nobody was told of the versions {unclaimed} of {path}, and only {len(doubts)} writes were left in doubt"


def check_same_positions(watched, changes, all_changes):
    """Positions are the same for every watcher."""
    is_inside = lambda change: any(change.get(end, "").startswith(watched + "/") for end in ("path", "from", "to"))
    own, of_all = ({(c["position"], c["op"]) for c in feed if is_inside(c)} for feed in (changes, all_changes))
    end = min(max(own, default=(0,)), max(of_all, default=(0,)))[0]
    for position, op in sorted(change for change in own ^ of_all if change[0] <= end):
        yield PROMISE, f"of the watches of / and {watched}, only one has the {op} at {position}"


def check_changes(opened, changes, attempts):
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
            given = "version" if call.op == "set_attr" else "id"
            if call.t1 < reached or given in call.ans and change[given] != call.ans[given]:
                yield PROMISE, f"{change} is out of order with, or differs from, {call}"
        reached = max(reached, causes[0].t0)
    for key, calls in attempts.items():
        done = next((call for call in calls if call.ok), None)
        if done and key not in seen and opened["t"] < calls[0].t0 and done.t1 < reached:
            yield PROMISE, f"the watch of {opened['path']} missed {done}"
