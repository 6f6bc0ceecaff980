"""Judges a record. Each check yields `(promise, evidence)` for every violation that it finds.

No check searches. Versions, hops and log positions tell the order in which the service says
things happened, so it is enough to hold that order against real time.
"""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import replace

from archives import check_archives
from bulk import check_blobs
from faults import NORMAL_SECONDS
from feed_check import check_feed, check_library_watch
from forged_batches import check_forged_batches
from forgery import check_forgeries
from history import DOUBTS, READS, REFUSALS, grouped, service_of
from imports import check_closed_imports, check_imports, check_watched_imports
from key_faults import check_withdrawn_keys
from lease_check import check_claims, check_leases, check_library_leases
from memory_faults import check_altered_memory
from order_check import check_register, check_rising
from restores import check_restores
from salvages import check_salvages
from scans import check_scans
from session_check import check_sessions, check_sessions_were_tried
from storage_check import STORAGE_CHECKS
from tenant import check_tenants
from tree import ROOMY
from tree_check import TREE_CHECKS
from workloads import FILE_BYTES, REMEMBERED, ROOM, VOLUMES

# How long a busy machine may keep a client, or this check, from running.
LATE_SECONDS = 3
# Faults that may miss, and the line of the record that shows that one did not.
SIGNS = [(["fail_acceptors_syncs", "fail_replicas_syncs"], lambda line: line.get("note") == "syncs-failed" and line["names"]),
         (["pause_around_lease"], lambda line: line.get("note") == "paused")]


def check_order(history):
    """IDs and tokens are log positions: unique, and rising with real time over all shards.

    So are session IDs, less an offset that is the same for the whole log."""
    def position(call):
        return call.ans.get("id") or call.ans.get("token") or call.ans["client"] - offset

    makers = {"create", "mkdir", "lease_acquire", "open_session"}
    calls = [c for c in history.calls if c.ok and c.op in makers and "seq" not in c.req]
    offset = session_offset([c for c in calls if c.op == "open_session"],
                            sorted((c.t1, position(c)) for c in calls if c.op != "open_session"))
    yield from check_rising("one order", calls, lambda c, floor: position(c) if position(c) > floor else None)
    for same in grouped(calls, position).values():
        if len(same) > 1:
            yield "one order", f"{same[0]}\n  shares its position with {same[1]}"


def session_offset(openings, others):
    """The greatest offset that gives each session a free position above all that were given out before it.

    `others` has the time and position of every other answer. The true offset can be no greater, and a
    smaller one leaves less room for later calls, so if this one does not fit then none does."""
    ends, positions = [end for end, _ in others], [position for _, position in others]
    floors, taken = [0, *itertools.accumulate(positions, max)], set(positions)
    offset = min((c.ans["client"] - floors[bisect.bisect_left(ends, c.t0)] - 1 for c in openings), default=0)
    while any(call.ans["client"] - offset in taken for call in openings):
        offset -= 1
    return offset


def as_register(call):
    """A volume has no size, so its owner stands in. A page of `/` is a read of its one entry."""
    answer = call.ans | (call.ans["entries"][0] if call.ans.get("entries") else {})
    return replace(call, req=call.req | {"path": "the volume", "size": call.req.get("owner")},
                   ans={"version": 0} | answer | {"size": answer.get("owner")})


def check_registers(history):
    registers = history.of("register") + [as_register(call) for call in history.of("volume")]
    for calls in grouped(registers, lambda call: call.path).values():
        yield from check_register(calls)


class Life:
    """When a name, made once and deleted once, may have existed and when it surely did."""

    def __init__(self, calls):
        creates = [c for c in calls if c.op == "create"]
        deletes = [c for c in calls if c.op == "delete"]
        self.first = creates[0]
        self.made = next((c for c in creates if c.ok), None)
        self.may_from = min((c.t0 for c in creates if c.may_have_happened), default=math.inf)
        gone = [c.t1 for c in deletes if c.ok or (c.error == "not_found" and self.made)]
        self.may_until = min(gone, default=math.inf)
        if any(c.error == "quota_exceeded" for c in creates):
            self.may_from = math.inf  # The answer for the identity, whatever doubt came before.
        self.sure_from = self.made.t1 if self.made else math.inf
        self.sure_until = min((c.t0 for c in deletes if c.may_have_happened), default=math.inf)

    def judge(self, call, found):
        if not found and self.sure_from < call.t0 and call.t1 < self.sure_until:
            yield "durable", f"{call}\n  misses {self.made}"
        if found and self.may_from == math.inf:
            yield "definite errors", f"{call}\n  shows the effect of {self.first}"
        elif found and (call.t1 < self.may_from or self.may_until < call.t0):
            yield "linearizable", f"{call}\n  shows {self.first.path} outside its life"
        elif found and self.made and found.get("id", self.made.ans["id"]) != self.made.ans["id"]:
            yield "one order", f"{call}\n  has another id than {self.made}"


def check_names(history):
    calls = history.of("names")
    writes = grouped((c for c in calls if c.op not in READS), lambda call: call.path)
    folders = defaultdict(dict)
    for path, group in writes.items():
        folder, name = path.rsplit("/", 1)
        folders[folder][name] = Life(group)
    counts = {folder: Census(lives.values()) for folder, lives in folders.items()}
    for call in (call for call in calls if call.settled):
        folder, name = call.path.rsplit("/", 1)
        if call.op in ("stat", "delete") and (call.ok or call.error == "not_found"):
            yield from folders[folder][name].judge(call, call.ok and call.ans)
        elif call.op == "create" and (call.ok or call.error == "quota_exceeded"):
            # A repeat gets the answer of whichever attempt ran.
            attempts = replace(call, t0=folders[folder][name].first.t0)
            yield from counts[folder].judge_create(attempts, room_in(folder))
        elif call.op == "quota_get" and call.ok:
            yield from counts.get(call.path, Census([])).judge_use(call)
        elif call.op == "list" and call.ok:
            yield from check_page(call, folders[call.path])
        else:
            yield "at most once" if call.error == "exists" else "durable", f"{call}\n  has no explanation"


def room_in(folder):
    return {"kept": math.inf, "roomy": ROOMY}.get(folder.rsplit("/", 1)[1], ROOM)


def check_page(call, lives):
    entries = {entry["name"]: entry for entry in call.ans["entries"]}
    if [entry["name"] for entry in call.ans["entries"]] != sorted(entries) or not entries.keys() <= lives.keys():
        yield "linearizable", f"{call}\n  is out of order, or has a name that nobody made"
    if len(entries) > room_in(call.path):
        yield "exact quotas", f"{call}\n  shows more files than the quota allows"
    last = max(entries) if call.ans["more"] else None
    for name, life in lives.items():
        if name > call.req.get("after", "") and (last is None or name <= last):
            yield from life.judge(call, entries.get(name))


class Census:
    """Bounds on how many files a directory had at some moment of a call."""

    def __init__(self, lives):
        lives = [life for life in lives if life.may_from < math.inf]
        self.may_from = sorted(life.may_from for life in lives)
        self.may_until = sorted(life.may_until for life in lives)
        self.sure_from = sorted(life.sure_from for life in lives if life.made)
        self.sure_until = sorted(life.sure_until for life in lives if life.made)

    def least(self, call):
        return bisect.bisect(self.sure_from, call.t0) - bisect.bisect(self.sure_until, call.t1)

    def most(self, call):
        return bisect.bisect(self.may_from, call.t1) - bisect.bisect(self.may_until, call.t0)

    def judge_create(self, call, room):
        if call.ok and self.least(call) >= room:
            yield "exact quotas", f"{call}\n  passed a full quota"
        if not call.ok and self.most(call) < room:
            yield "exact quotas", f"{call}\n  was refused with at most {self.most(call)} files there"

    def judge_use(self, call):
        used, least, most = call.ans["used_names"], self.least(call), min(self.most(call), room_in(call.path))
        if not least <= used <= most or call.ans["used_bytes"] != used * FILE_BYTES:
            yield "exact quotas", f"{call}\n  but there were {least} to {most} files"


def check_shuttles(history):
    """At every moment a shuttle is in exactly one volume: at the hop that it has reached."""
    for calls in grouped(history.of("shuttle"), lambda call: call.path.split("/")[2]).values():
        renames = [c for c in calls if c.op == "rename" and c.may_have_happened]
        begun = [call.t0 for call in renames]

        def place(call, floor):
            index = bisect.bisect(begun, call.t1)
            ceiling = hop_of(renames[index - 1].req["to"]) if index else 0
            return next((hop for hop in range(floor, ceiling + 1) if fits(call, hop, floor)), None)

        yield from check_rising("atomic rename", [call for call in calls if call.settled], place)
        for pages in grouped((call for call in calls if call.copy), lambda call: call.t0).values():
            if (copies := sum(len(page.ans.get("entries", [])) for page in pages)) != 1:
                yield "backup", f"a restored backup has {copies} of the shuttle in {calls[0].path}"


def hop_of(path):
    return int(path.rsplit("/", 1)[-1])


def fits(call, hop, floor):
    if call.op == "rename":
        return hop == hop_of(call.req["to"]) and (hop > floor if call.ok else call.error == "not_found")
    if call.op == "stat":
        return call.error == (None if call.path.split("/")[4] == str(hop) else "not_found")
    is_here = call.path.split("/")[1].endswith(f"-{hop % VOLUMES}")
    if not call.ok:
        return False
    if call.op == "list":
        return [entry["name"] for entry in call.ans["entries"]] == [str(hop)] * is_here
    return (call.ans["used_names"], call.ans["used_bytes"]) == (is_here, is_here * FILE_BYTES)


def check_once(history):
    """A session's writes are sent one after another, so each has exactly one right answer."""
    for calls in grouped(history.of("once"), lambda call: call.req["client"]).values():
        answers, versions, alive_at = {}, {}, calls[0].t0
        for call in calls:
            if call.error == "session_expired" and call.t1 - alive_at < 60:
                yield "at most once", f"{call}\n  but the session was in use at {alive_at:.3f}"
            if not call.settled:
                continue
            if call.req["seq"] not in answers:
                alive_at = call.t0
            first = answers.setdefault(call.req["seq"], call)
            right = call.error == ("exists" if "mode" in call.req else None)
            if call.op == "set_attr":
                right = right and fits_versions(versions, call.req["seq"], call.ans["version"])
            if not right or call.ans != first.ans:
                yield "at most once", f"{call}\n  is wrong; the first answer was {first}"


def fits_versions(versions, seq, version):
    """Notes the version that a session's write has made. It must be its first answer's, and in order with the others."""
    if seq not in versions:
        nearby = list(itertools.islice(reversed(versions.items()), REMEMBERED))
        versions[seq] = version
        return all(theirs != version and (theirs < version) == (other < seq) for other, theirs in nearby)
    return versions[seq] == version


def check_tally(history):
    """Each of the session's writes is guarded by the last one's version, and so fails if either runs twice. Only an answer that need not be kept may be refused."""
    ordinals, versions, alive_at = {}, {}, None
    for call in history.of("tally"):
        nth = ordinals.setdefault(call.req["seq"], len(ordinals) + 1)
        is_kept = len(ordinals) - nth < REMEMBERED and (alive_at is None or call.t1 - alive_at < 60)
        is_right = call.ok and fits_versions(versions, call.req["seq"], call.ans["version"])
        if call.settled and not is_right or call.error == "session_expired" and is_kept:
            yield "at most once", f"{call}\n  is write {nth} of the session's {len(ordinals)}"
        if call.ok and nth == len(ordinals):
            alive_at = call.t0


def check_refused_repeats(history):
    """A pipe says that a refused write has not happened, so it may not refuse the repeat of one that has."""
    repeated = history.of("once") + history.of("tally")
    for attempts in grouped(repeated, lambda call: (call.req["client"], call.req["seq"])).values():
        done = next((call for call in attempts if call.ok), None)
        for call in attempts:
            if done and call.error in REFUSALS and done.t1 < call.t0:
                yield "definite errors", f"{call}\n  says that nothing was done, after {done}"


def check_reads_are_never_in_doubt(history):
    for call in history.calls:
        if call.op in READS and call.error in DOUBTS:
            yield "definite errors", f"{call}\n  is a read, and so cannot be in doubt"


def check_timeouts(history):
    for call in history.calls:
        if call.t1 - call.t0 > call.timeout + LATE_SECONDS:
            yield "calls end in time", f"{call}\n  had a timeout of {call.timeout} s"


def check_recoveries(history):
    """Within two seconds of a fault's end, every volume has answered a new read and a new write."""
    kind = lambda call: service_of(call.work, call.req)
    answered = [call for call in history.calls if call.settled and not call.copy and kind(call)]
    starts, kinds = [call.t0 for call in answered], set(map(kind, answered))
    for over in history.notes("over"):
        since, until = over["t"], over["t"] + NORMAL_SECONDS
        in_time = (call for call in answered[bisect.bisect(starts, since):bisect.bisect(starts, until)] if call.t1 < until)
        if missing := kinds.difference(map(kind, in_time)):
            breach = "recovers from an overload" if over["what"] == "flood" else "recovers in time"
            yield breach, f"at {since:.1f}: {NORMAL_SECONDS} s after {over['what']}, there had been no answer for {sorted(missing)}"


def check_silences(history):
    """While only a node that has not caught up could make a quorum, nothing may be answered."""
    for silence in history.notes("silence"):
        for call in history.calls:
            is_new = "seq" not in call.req and not call.copy and (silence["writes"] or call.op in READS)
            # A batcher denies a trespass by its certificate alone, which says nothing of the state.
            is_from_state = call.settled and not (call.work in ("trespass", "withdrawn") and call.error == "denied")
            if is_new and is_from_state and silence["since"] < call.t0 and call.t1 < silence["t"]:
                yield "catches up first", f"{call}\n  was answered although {silence['why']}"


def check_notes(history):
    for note in history.notes("verify"):
        if note["status"] != 0:
            yield "replicas agree", note["said"]
    for note in history.notes("trouble"):
        yield note.get("promise", "keeps working"), f"at {note['t']:.1f}: {note['what']}"
    if not history.notes("end"):
        yield "readable at the end", "the record stops before its last reads"
    for opened in history.notes("watching"):
        if sum(note["path"] == opened["path"] for note in history.notes("resumed")) < 2:
            yield "untried", f"the watch of {opened['path']} was hardly resumed, so that is untried"
    if any(n["what"] == "strike_compaction" for n in history.notes("fault")) and not history.notes("struck"):
        yield "untried", "no replica was ever found overwriting an image, so that is untried"
    for faults, sign in SIGNS:
        if any(note["what"] in faults for note in history.notes("fault")) and not any(map(sign, history.lines)):
            yield "untried", f"{' and '.join(faults)} never struck as meant"
    for work in ("register", "names", "shuttle", "once", "lease", "volume", "tally", "session"):
        if not any(call.ok and call.op not in READS for call in history.of(work)):
            yield "untried", f"no write of the workload `{work}` succeeded, so it proves nothing"


CHECKS = [check_order, check_registers, check_names, check_shuttles, check_once, check_tally,
          check_leases, check_claims, check_feed, check_silences, check_notes,
          check_sessions, check_sessions_were_tried, check_tenants, *TREE_CHECKS, *STORAGE_CHECKS,
          check_refused_repeats, check_reads_are_never_in_doubt, check_timeouts, check_library_watch,
          check_imports, check_restores, check_withdrawn_keys, check_forgeries, check_library_leases, check_recoveries,
          check_forged_batches, check_salvages, check_closed_imports, check_watched_imports, check_altered_memory,
          check_scans, check_archives, check_blobs]


def violations(history):
    return [violation for check in CHECKS for violation in check(history)]
