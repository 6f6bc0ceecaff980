"""Judges leases: that none ends early, that tokens fence, and that none is claimed which cannot live."""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

from history import grouped

# Leases are timed by the leader's clock and judged by ours, and two clocks differ in rate.
CLOCK_RATE = 0.999


def is_intruder(call):
    return call.op == "set_attr" and "token" not in call.req


def token_refusal(call):
    """The one error that a lease may cause for this call. A read has none."""
    if "token" in call.req:
        return "lease_lost"
    return "lease_held" if call.op == "lease_acquire" or is_intruder(call) else None


def leased_files(history):
    calls = [call for call in history.calls if call.work in ("lease", "register") and call.path.endswith("/leased")]
    return grouped(calls, lambda call: call.path)


def check_leases(history):
    for calls in leased_files(history).values():
        uses = grouped(calls, lambda call: call.req.get("token"))
        intruders = [c for c in calls if c.ok and is_intruder(c)]
        # A lease may run out in a restored cluster before it is read.
        stats = [c for c in calls if c.ok and c.op == "stat" and not c.copy]
        grants = sorted((c for c in calls if c.ok and c.op == "lease_acquire"), key=lambda call: call.ans["token"])
        for grant, successor in zip(grants, grants[1:] + [None]):
            mine = uses[grant.ans["token"]]
            since = max(c.t0 for c in [grant, *mine] if c.ok and c.op in ("lease_acquire", "lease_renew"))
            releases = [c.t0 for c in mine if c.op == "lease_release" and c.may_have_happened]
            until = min([since + grant.req["ttl_ms"] / 1000 * CLOCK_RATE, *releases])
            for end in [successor, *(c for c in mine if c.error == "lease_lost")]:
                if end and end.t1 < until:
                    yield "leases", f"{end}\n  ended {grant} before {until:.4f}"
            for intruder in intruders:
                if grant.t1 < intruder.t0 and intruder.t1 < until:
                    yield "fencing", f"{intruder}\n  needed the token of {grant}"
            for stat in stats:
                if grant.t1 < stat.t0 and stat.t1 < until and token_shown(stat) != grant.ans["token"]:
                    yield "leases", f"{stat}\n  does not show {grant}"
            for use in mine:
                if use.ok and successor and successor.t1 < use.t0:
                    yield "fencing", f"{use}\n  was let through after {successor}"
        writes = [c for c in calls if c.ok and c.op == "set_attr" and "token" in c.req]
        writes.sort(key=lambda call: call.ans["version"])
        for earlier, later in zip(writes, writes[1:]):
            if later.req["token"] < earlier.req["token"]:
                yield "fencing", f"{later}\n  has an older token than {earlier}"


def token_shown(stat):
    return (stat.ans.get("lease") or {}).get("token")


@dataclass
class Span:
    """The times outside which a lease surely did not live. Its term is no bound, as a failover may lengthen it."""

    since: float
    until: float = math.inf

    def meets(self, call):
        return self.since <= call.t1 and call.t0 <= self.until


def spans_of(calls, changes):
    """Each token's span. The feed tells which acquires in doubt took effect, and between which writes."""
    def key(op, fields):
        return op, fields.get("size" if op == "set_attr" else "token")

    done = {key(call.op, call.ans | call.req): call for call in calls if call.ok and call.op != "stat"}
    steps = [(change, done.get(key(change["op"], change))) for change in changes]
    first_doubt = min((c.t0 for c in calls if c.op == "lease_acquire" and c.may_have_happened and not c.ok), default=math.inf)
    spans, begun = {}, 0
    for change, call in steps:
        begun = max(begun, call.t0 if call else 0)
        if change["op"] == "lease_acquire":
            spans[change["token"]] = Span(begun if call else max(begun, first_doubt))
    for call in calls:
        if call.error == "lease_lost" and (span := spans.get(call.req.get("token"))):
            span.until = min(span.until, call.t1)
    # No earlier lease lives once a release, an acquire or a write without a token has passed.
    intrusions = {call.req["size"] for call in calls if is_intruder(call)}
    passed = over = math.inf
    for change, call in reversed(steps):
        passed = min(passed, call.t1 if call else math.inf)
        if change["op"] == "lease_acquire":
            spans[change["token"]].until = min(spans[change["token"]].until, over)
        if change["op"] in ("lease_acquire", "lease_release") or change.get("size") in intrusions:
            over = passed
    return spans


def check_claims(history):
    """`lease_held`, and a lease in a `stat`, need a lease that can have lived during the call."""
    changes = defaultdict(dict)
    for note in history.notes("change"):
        changes[note["change"].get("path")][note["change"]["position"]] = note["change"]
    for path, calls in leased_files(history).items():
        spans = spans_of(calls, [change for _, change in sorted(changes[path].items())])
        ordered = sorted(spans.values(), key=lambda span: span.since)
        starts = [span.since for span in ordered]
        latest_end = [-math.inf, *itertools.accumulate((span.until for span in ordered), max)]
        for call in (call for call in calls if call.settled):
            if not call.ok and call.error != token_refusal(call):
                yield "leases", f"{call}\n  cannot fail in that way"
            elif call.error == "lease_held" and latest_end[bisect.bisect(starts, call.t1)] < call.t0:
                yield "leases", f"{call}\n  but no lease can have lived then"
            elif (token := token_shown(call)) and not spans.get(token, Span(math.inf)).meets(call):
                yield "leases", f"{call}\n  shows a lease that cannot have lived then"


def check_library_leases(history):
    """A library may say that its lease is certainly alive only until somebody else has been granted it."""
    grants = sorted((call for call in history.of("held") if call.ok and call.op == "lease_acquire"), key=lambda call: call.ans["token"])
    successors = {grant.ans["token"]: successor for grant, successor in zip(grants, grants[1:])}
    for note in history.notes("held"):
        if (successor := successors.get(note["token"])) and successor.t1 < note["since"]:
            yield "leases", f"at {note['since']:.4f}: the {note['library']} library said that it held {note['token']}, after {successor}"
