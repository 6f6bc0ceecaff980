"""Judges short sessions: each lasts its term, and once it has expired or been closed it runs nothing."""

import math

from history import grouped

PROMISE = "sessions"
FIRST_TTL_SECONDS = 90
# A write renews its session only now and then, so only this part of the TTL is sure to be left.
SURE_PART = 2 / 3


def least_ttl(history, opening):
    """The lowest TTL that can have been in force while a session was being opened."""
    changes = [{"since": -math.inf, "seconds": FIRST_TTL_SECONDS}, *history.notes("ttl")]
    ends = [change["t"] for change in changes[1:]] + [math.inf]
    return min(change["seconds"] for change, end in zip(changes, ends) if change["since"] <= opening.t1 and opening.t0 <= end)


def check_sessions(history):
    calls = history.of("session")
    openings = {call.ans["client"]: call for call in calls if call.op == "open_session" and call.ok}
    pages = [call for call in calls if call.op == "list" and call.ok]
    shown = [(page, {entry["name"]: entry["id"] for entry in page.ans["entries"]}) for page in pages]
    for client, own in grouped((c for c in calls if "client" in c.req), lambda call: call.req["client"]).items():
        yield from check_term(openings[client], own, least_ttl(history, openings[client]))
        ends = [call for call in own if call.error == "session_expired" or call.op == "close_session" and call.ok]
        end = min(ends, key=lambda call: call.t1, default=None)
        for attempts in grouped((c for c in own if c.op == "create"), lambda call: call.path).values():
            yield from check_write(attempts, end, shown)


def check_term(opening, calls, ttl):
    closing_at = min((call.t0 for call in calls if call.op == "close_session"), default=math.inf)
    used_at, first_attempts = opening.t0, {}
    for call in calls:
        first = first_attempts.setdefault(call.path, call)
        if call.error == "session_expired" and call.t1 < min(used_at + ttl * SURE_PART, closing_at):
            yield PROMISE, f"{call}\n  but the session had a TTL of {ttl} s, and was in use at {used_at:.3f}"
        if call.ok:
            used_at = max(used_at, first.t0)


def check_write(attempts, end, shown):
    done = next((call for call in attempts if call.ok), None)
    for call in (call for call in attempts if call.settled):
        if not call.ok or call.ans != done.ans:
            yield "at most once", f"{call}\n  is wrong; the first answer was {done}"
        elif end and end.t1 < call.t0:
            yield PROMISE, f"{call}\n  was answered after {end}"
    may_have_run = any(call.may_have_happened and not (end and end.t1 < call.t0) for call in attempts)
    name = attempts[0].path.rsplit("/", 1)[1]
    for page, ids in shown:
        is_covered = name > page.req.get("after", "") and (not page.ans["more"] or name <= max(ids))
        if name in ids and not may_have_run:
            yield PROMISE, f"{page}\n  shows {attempts[0]}, which was refused or came after {end}"
        elif done and is_covered and done.t1 < page.t0 and ids.get(name) != done.ans["id"]:
            yield "durable", f"{page}\n  misses {done}"


def check_sessions_were_tried(history):
    calls = history.of("session")
    closed = {call.req["client"] for call in calls if call.op == "close_session"}
    expired = {call.req["client"] for call in calls if call.error == "session_expired"}
    if history.notes("ttl") and not expired - closed:
        yield "untried", "no session expired although the TTL was lowered"
