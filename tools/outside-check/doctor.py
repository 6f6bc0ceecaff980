"""Shows that the checks can fail: tells one lie at a time in a clean record, and expects it caught."""

import checks
from history import History


def middle(lines, work, op, where=lambda line: line["ans"]["ok"]):
    found = [line for line in lines if line.get("work") == work and line["req"]["op"] == op and where(line)]
    return found[len(found) // 2]


def failing(error):
    return lambda line: line["ans"].get("error") == error


def rewrite(lines, line, **fields):
    return [line | fields if other is line else other for other in lines]


def answer(lines, line, **fields):
    return rewrite(lines, line, ans=line["ans"] | fields)


def again_at_the_end(lines, line):
    end = max(other.get("t1", 0) for other in lines)
    return [*lines, line | {"t0": end + 1, "t1": end + 2}]


def last_page(lines):
    return [l for l in lines if l.get("work") == "names" and l["req"]["op"] == "list"
            and l["req"]["path"].endswith("/kept") and l["ans"].get("entries") and not l.get("copy")][-1]


def stale_read(lines):
    return again_at_the_end(lines, middle(lines, "register", "stat"))


def lost_files(lines):
    page = last_page(lines)
    return answer(lines, page, entries=[], more=False)


def refused_write_happens(lines):
    page = last_page(lines)
    paths = {f"{page['req']['path']}/{entry['name']}" for entry in page["ans"]["entries"]}
    create = middle(lines, "names", "create", lambda line: line["req"]["path"] in paths)
    return rewrite(lines, create, ans={"ok": False, "error": "unavailable"})


def write_runs_twice(lines):
    read = middle(lines, "register", "stat")
    return answer(lines, read, version=read["ans"]["version"] + 1)


def repeat_runs_again(lines):
    repeat = middle(lines, "once", "create")
    return [*lines, repeat | {"ans": repeat["ans"] | {"id": repeat["ans"]["id"] + 1}}]


def position_goes_back(lines):
    return answer(lines, middle(lines, "names", "create", lambda l: l["ans"]["ok"] and "seq" not in l["req"]), id=1)


def session_is_out_of_order(lines):
    """The sessions still rise among themselves, but the last has a position that the log never reached."""
    last = max((l for l in lines if l.get("work") and "client" in l["ans"]), key=lambda line: line["t0"])
    files = [l["ans"]["id"] for l in lines if l.get("work") == "names" and l["req"]["op"] == "create" and l["ans"]["ok"]]
    later = middle(lines, "names", "create", lambda l: l["ans"]["ok"] and "seq" not in l["req"])
    return again_at_the_end(answer(lines, last, client=last["ans"]["client"] + 10**12), later | {"ans": {"ok": True, "id": max(files) + 10**9}})


def last_stop(lines, is_occupied):
    return [l for l in lines if l.get("work") == "shuttle" and l["req"]["op"] == "list" and l["ans"]["ok"]
            and bool(l["ans"]["entries"]) == is_occupied and not l.get("copy")][-1]


def file_in_two_volumes(lines):
    return answer(lines, last_stop(lines, False), entries=last_stop(lines, True)["ans"]["entries"])


def file_in_no_volume(lines):
    return answer(lines, last_stop(lines, True), entries=[])


def use_off_by_one(lines):
    use = [l for l in lines if l.get("work") == "names" and "used_names" in l["ans"] and not l.get("copy")][-1]
    return answer(lines, use, used_names=use["ans"]["used_names"] + 1, used_bytes=use["ans"]["used_bytes"] + 10)


def quota_passed(lines):
    refused = [l for l in lines if l.get("work") == "names" and failing("quota_exceeded")(l)]
    return rewrite(lines, refused[0], ans={"ok": True, "id": 1})


def lease_ends_early(lines):
    lost = middle(lines, "register", "set_attr", failing("lease_lost"))
    grant = middle(lines, "lease", "lease_acquire", lambda line: line["ans"].get("token") == lost["req"]["token"])
    return rewrite(lines, grant, req=grant["req"] | {"ttl_ms": 1_000_000})


def old_token_passes(lines):
    return again_at_the_end(lines, middle(lines, "register", "set_attr", lambda l: l["ans"]["ok"] and "token" in l["req"]))


def a_change(lines):
    made = {l["req"]["path"] for l in lines if l.get("work") == "names" and l["ans"]["ok"]}
    widest = min(line["path"] for line in lines if line.get("note") == "watching")
    changes = [l for l in lines if l.get("note") == "change" and l["path"] == widest
               and l["change"]["op"] == "create" and l["change"]["path"] in made]
    return lines.index(changes[len(changes) // 2])


def feed_has_a_gap(lines):
    index = a_change(lines)
    return lines[:index] + lines[index + 1:]


def feed_repeats(lines):
    index = a_change(lines)
    return lines[:index + 1] + lines[index:]


def without_changes(lines, **fields):
    """Both watchers lose them, so that comparing the two shows nothing."""
    return [line for line in lines if not fields.items() <= line.get("change", {}).items()]


def feed_misses_a_release(lines):
    return without_changes(lines, op="lease_release", token=middle(lines, "lease", "lease_release")["req"]["token"])


def feed_misses_a_sessions_write(lines):
    write = middle(lines, "tally", "set_attr")
    return without_changes(lines, path=write["req"]["path"], version=write["ans"]["version"])


def watchers_disagree(lines):
    last = [line for line in lines if line.get("note") == "change" and line["path"] != "/"][-1]
    return rewrite(lines, last, change=last["change"] | {"position": last["change"]["position"] + 1})


def resumed_watch_differs(lines):
    return [*lines, {"note": "resumed", "path": "/", "after": 1, "differs": ["one line", "another"]}]


def watch_is_trimmed(lines):
    return [*lines, {"note": "watch-failed", "path": "/", "said": "error: trimmed"}]


def stale_list_of_volumes(lines):
    return again_at_the_end(lines, middle(lines, "volume", "list"))


def directory_under_its_old_name(lines):
    return again_at_the_end(lines, middle(lines, "shuttle", "stat"))


def answer_forgotten_early(lines):
    return rewrite(lines, middle(lines, "tally", "set_attr"), ans={"ok": False, "error": "session_expired"})


def forgotten_write_runs_again(lines):
    tally = [line for line in lines if line.get("work") == "tally" and line["ans"]["ok"]]
    return again_at_the_end(lines, tally[0] | {"ans": {"ok": True, "version": len(tally) + 2}})


def write_without_the_token(lines):
    held = middle(lines, "register", "set_attr", lambda line: line["ans"]["ok"] and "token" in line["req"])
    grant = middle(lines, "lease", "lease_acquire", lambda line: line["ans"].get("token") == held["req"]["token"])
    request = {"op": "set_attr", "path": held["req"]["path"], "size": 0}
    return [*rewrite(lines, grant, t1=grant["t0"]), held | {"req": request, "t0": grant["t0"] + 1e-6, "t1": grant["t0"] + 2e-6}]


def leased_stat(lines):
    return middle(lines, "register", "stat", lambda line: line["ans"].get("lease"))


def read_refused_for_a_lease(lines):
    return rewrite(lines, leased_stat(lines), ans={"ok": False, "error": "lease_held"})


def held_between_leases(lines, work, op):
    """Asks in the gap between a release and the next acquire, late in the run, when many requests are in doubt."""
    leases = [line for line in lines if line.get("work") == "lease"]
    for release in (l for l in reversed(leases) if l["req"]["op"] == "lease_release" and l["ans"]["ok"]):
        path, at = release["req"]["path"], release["t1"] + 1e-6
        acquires = [l for l in leases if l["req"]["op"] == "lease_acquire" and l["req"]["path"] == path]
        following = min((l["change"]["token"] for l in lines if l.get("note") == "change" and l["change"].get("path") == path
                         and l["change"].get("token", 0) > release["req"]["token"]), default=0)
        if any(l["ans"].get("token") == following and l["t0"] > at for l in acquires):
            request, refusal = {"op": op, "path": path, "size": -1}, {"ok": False, "error": "lease_held"}
            return [*lines, {"work": work, "t0": at, "t1": at, "req": request, "ans": refusal}]


def write_refused_with_no_lease(lines):
    return held_between_leases(lines, "register", "set_attr")


def acquire_refused_with_no_lease(lines):
    return held_between_leases(lines, "lease", "lease_acquire")


def stat_shows_a_dead_lease(lines):
    return again_at_the_end(lines, leased_stat(lines))


def stat_hides_a_live_lease(lines):
    stat = leased_stat(lines)
    grant = middle(lines, "lease", "lease_acquire", lambda l: l["ans"]["ok"] and l["req"]["path"] == stat["req"]["path"])
    hiding = stat | {"t0": grant["t0"] + 1e-6, "t1": grant["t0"] + 2e-6, "ans": stat["ans"] | {"lease": None}}
    return [*rewrite(lines, grant, t1=grant["t0"]), hiding]


def answers_without_a_quorum(lines):
    read = middle(lines, "register", "stat")
    return [*lines, {"note": "silence", "since": read["t0"] - 1e-6, "t": read["t1"] + 1e-6, "why": "", "writes": False}]


def digests_differ(lines):
    return [*lines, {"note": "verify", "status": 1, "said": "differ"}]


def last_sessions_page(lines):
    return [l for l in lines if l.get("work") == "session" and l["ans"].get("entries") and not l.get("copy")][-1]


def sessions_files_vanish(lines):
    return answer(lines, last_sessions_page(lines), entries=[], more=False)


def session_expires_early(lines):
    opening = next(line for line in lines if line.get("work") == "session" and "client" in line["ans"])
    write = next(line for line in lines if line.get("work") == "session" and line["req"].get("client") == opening["ans"]["client"])
    return rewrite(lines, write, ans={"ok": False, "error": "session_expired"})


def last_write_of(lines, is_closed):
    """The last write of a session that has surely ended before it."""
    closed = {l["req"]["client"] for l in lines if l.get("work") == "session" and l["req"]["op"] == "close_session" and l["ans"]["ok"]}
    refused = [l for l in lines if l.get("work") == "session" and failing("session_expired")(l)]
    ended = closed if is_closed else {l["req"]["client"] for l in refused if l["req"].get("seq") == 2} - closed
    return next(l for l in refused if l["req"].get("seq") == 5 and l["req"]["client"] in ended)


def closed_session_writes(lines):
    return rewrite(lines, last_write_of(lines, is_closed=True), ans={"ok": True, "id": 1})


def expired_sessions_write_shows(lines):
    page, name = last_sessions_page(lines), last_write_of(lines, is_closed=False)["req"]["path"].rsplit("/", 1)[1]
    return answer(lines, page, entries=[*page["ans"]["entries"], {"name": name, "id": 1}])


def tenant_reads_anothers_file(lines):
    return rewrite(lines, middle(lines, "trespass", "stat", failing("denied")), ans={"ok": True})


def newcomer_is_refused(lines):
    return rewrite(lines, middle(lines, "newcomer", "create"), ans={"ok": False, "error": "overloaded"})


def small_volume_is_stopped(lines):
    return rewrite(lines, middle(lines, "names", "create"), ans={"ok": False, "error": "no_space"})


def replica_passes_its_bound(lines):
    return rewrite(lines, next(line for line in lines if line.get("roles") == ["replica"]), mib=207)


# These need the record of the layout `tenants`.
TENANT_LIES = [
    (closed_session_writes, checks.check_sessions, "sessions"),
    (expired_sessions_write_shows, checks.check_sessions, "sessions"),
    (tenant_reads_anothers_file, checks.check_tenants, "tenants are isolated"),
    (newcomer_is_refused, checks.check_tenants, "tenants are isolated"),
    (small_volume_is_stopped, checks.check_tenants, "tenants are isolated"),
    (replica_passes_its_bound, checks.check_tenants, "memory is bounded"),
]
LIES = [
    (stale_read, checks.check_registers, "linearizable"),
    (lost_files, checks.check_names, "durable"),
    (refused_write_happens, checks.check_names, "definite errors"),
    (write_runs_twice, checks.check_registers, "at most once"),
    (repeat_runs_again, checks.check_once, "at most once"),
    (position_goes_back, checks.check_order, "one order"),
    (session_is_out_of_order, checks.check_order, "one order"),
    (file_in_two_volumes, checks.check_shuttles, "atomic rename"),
    (file_in_no_volume, checks.check_shuttles, "atomic rename"),
    (use_off_by_one, checks.check_names, "exact quotas"),
    (quota_passed, checks.check_names, "exact quotas"),
    (lease_ends_early, checks.check_leases, "leases"),
    (old_token_passes, checks.check_leases, "fencing"),
    (feed_has_a_gap, checks.check_feed, "change feed"),
    (feed_repeats, checks.check_feed, "change feed"),
    (feed_misses_a_release, checks.check_feed, "change feed"),
    (feed_misses_a_sessions_write, checks.check_feed, "change feed"),
    (watchers_disagree, checks.check_feed, "change feed"),
    (resumed_watch_differs, checks.check_feed, "change feed"),
    (watch_is_trimmed, checks.check_feed, "change feed"),
    (stale_list_of_volumes, checks.check_registers, "linearizable"),
    (directory_under_its_old_name, checks.check_shuttles, "atomic rename"),
    (answer_forgotten_early, checks.check_tally, "at most once"),
    (forgotten_write_runs_again, checks.check_tally, "at most once"),
    (write_without_the_token, checks.check_leases, "fencing"),
    (read_refused_for_a_lease, checks.check_registers, "linearizable"),
    (write_refused_with_no_lease, checks.check_claims, "leases"),
    (acquire_refused_with_no_lease, checks.check_claims, "leases"),
    (stat_shows_a_dead_lease, checks.check_claims, "leases"),
    (stat_hides_a_live_lease, checks.check_leases, "leases"),
    (answers_without_a_quorum, checks.check_silences, "catches up first"),
    (digests_differ, checks.check_notes, "replicas agree"),
    (sessions_files_vanish, checks.check_sessions, "durable"),
    (session_expires_early, checks.check_sessions, "sessions"),
]


def uncaught(history, lies):
    return [lie.__name__ for lie, check, promise in lies
            if not any(broken == promise for broken, _ in check(History(lie(history.lines))))]
