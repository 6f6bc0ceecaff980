"""Shows on small records that the judges of the aimed faults can fail, and that each breach has a promise to its name."""

import re
import unittest
from pathlib import Path

import promises
from checks import check_reads_are_never_in_doubt, check_recoveries, check_refused_repeats, check_timeouts
from feed_check import check_library_watch
from forged_batches import check_forged_batches
from forgery import check_forgeries
from history import Call, History
from imports import check_closed_imports, check_imports, check_watched_imports
from key_faults import check_withdrawn_keys
from lease_check import check_library_leases
from memory_faults import check_altered_memory
from restores import check_restores
from times import longest_wait, time_to_normal
from tree_check import as_register, check_moving_register, check_tides

HERE = Path(__file__).resolve().parent
IDENTITY = {"client": 7, "seq": 1}
IMPORT = {"op": "import", "path": "/v", "entries": [{"directory": "/v", "name": "a"}], **IDENTITY}
STAT, DELETE = ({"op": op, "path": "/v/a"} for op in ("stat", "delete"))
FIRST_RUN = {"ok": True, "created": 1, "skipped": 0}


def error(name):
    return {"ok": False, "error": name}


def calls(work, *exchanges):
    """A record of calls that are made one after another."""
    return [{"work": work, "t0": 2 * n, "t1": 2 * n + 1, "req": request, "ans": answer} for n, (request, answer) in enumerate(exchanges)]


def breaches(check, lines):
    return {breach for breach, _ in check(History(lines))}


class Imports(unittest.TestCase):
    def judge(self, repeat, then):
        return breaches(check_imports, calls("import", (IMPORT, FIRST_RUN), (DELETE, {"ok": True}), (IMPORT, repeat), (STAT, then)))

    def test_a_repeat_may_get_the_first_answer_or_be_left_in_doubt(self):
        for repeat in (FIRST_RUN, error("session_expired")):
            self.assertEqual(self.judge(repeat, error("not_found")), set())

    def test_a_repeat_may_not_bring_back_a_deleted_file(self):
        self.assertEqual(self.judge(error("unknown"), {"ok": True, "id": 9}), {"imports run once"})

    def test_a_repeat_may_not_get_another_answer(self):
        self.assertEqual(self.judge(FIRST_RUN | {"created": 0, "skipped": 1}, error("not_found")), {"imports run once"})

    def test_an_acknowledged_import_leaves_its_files_and_a_refused_one_none(self):
        self.assertEqual(breaches(check_imports, calls("import", (IMPORT, FIRST_RUN), (STAT, error("not_found")))), {"durable"})
        refused = calls("import", (IMPORT, error("overloaded")), (STAT, {"ok": True, "id": 9}))
        self.assertEqual(breaches(check_imports, refused), {"definite errors"})

    def test_an_import_stops_exactly_at_its_first_bad_entry(self):
        request = IMPORT | {"entries": [{"directory": "/v/missing", "name": "b"}, *IMPORT["entries"]]}
        stopped = {"ok": True, "created": 0, "skipped": 0, "stopped": "not_found"}
        judge = lambda answer, then: breaches(check_imports, calls("import", (request, answer), (STAT, then)))
        self.assertEqual(judge(stopped, error("not_found")), set())
        self.assertEqual(judge(stopped, {"ok": True, "id": 9}), {"imports run once"})
        self.assertEqual(judge(stopped | {"stopped": ""}, error("not_found")), {"imports run once"})

    def test_an_import_makes_nothing_after_its_session_is_closed(self):
        judge = lambda then: breaches(check_closed_imports, calls("closed-import", (STAT, error("not_found")), (STAT, then)))
        self.assertEqual((judge(error("not_found")), judge({"ok": True, "id": 9})), (set(), {"sessions"}))

    def test_an_import_is_seen_whole_or_not_at_all_and_its_repeat_gets_the_first_answer(self):
        whole, missing = {"ok": True, "created": 4, "skipped": 0, "stopped": ""}, error("not_found")

        def judge(*looks, answer=whole, answered_at=100, is_troubled=False):
            note = {"note": "watched-import", "t": answered_at, "volume": "/v", "count": 4, "answer": answer, "is_troubled": is_troubled}
            return breaches(check_watched_imports, [note, *calls("watched-import", *looks)])

        used = lambda names: ({"op": "quota_get", "path": "/v"}, {"ok": True, "used_names": names})
        self.assertEqual(judge(used(0), (STAT, missing), (STAT, {"ok": True}), used(4)), set())
        self.assertEqual(judge(used(2)), {"imports are seen whole"})
        self.assertEqual(judge((STAT, {"ok": True}), (STAT, missing)), {"imports are seen whole"})
        self.assertEqual(judge((STAT, missing), answered_at=-1), {"durable"})
        self.assertEqual(judge(answer=whole | {"created": 3, "skipped": 1}), {"imports run once"})
        self.assertEqual(judge(answer=error("session_expired"), is_troubled=True), {"repeats get the first answer"})
        self.assertEqual((judge(answer=error("unknown")), judge(answer=error("unknown"), is_troubled=True)), ({"imports finish"}, set()))


class Upgrades(unittest.TestCase):
    def judge(self, *later, upgraded_at=1.5):
        """A write makes version 2. The file's directory is then renamed at position 90, and the later calls follow."""
        write, rename = {"op": "set_attr", "path": "/v/0/register", "owner": 7}, {"op": "rename", "from": "/v/0", "to": "/v/1"}
        lines = calls("caravan", (write, {"ok": True, "version": 2}), (rename, {"ok": True}), *later)
        lines += [{"note": "change", "change": change} for change in (write | {"version": 2}, rename | {"position": 90})]
        lines += [{"note": "upgrading", "t": upgraded_at}] if upgraded_at is not None else []
        return breaches(lambda history: check_moving_register(history, [as_register(c) for c in history.calls if c.op != "rename"]), lines)

    def shows(self, version, owner=7):
        return {"op": "stat", "path": "/v/1/register"}, {"ok": True, "version": version, "owner": owner}

    def test_an_old_file_may_show_the_position_of_its_directorys_rename_and_no_other(self):
        self.assertEqual(self.judge(self.shows(90)), set())
        self.assertIn("at most once", self.judge(self.shows(91)))

    def test_the_write_must_precede_the_upgrade_and_the_rename_must_follow_it(self):
        for upgraded_at in -1, 3.5, None:
            self.assertIn("at most once", self.judge(self.shows(90), upgraded_at=upgraded_at))

    def test_a_raised_version_never_falls_and_hides_no_stale_read(self):
        write = lambda version: ({"op": "set_attr", "path": "/v/1/register", "owner": 8}, {"ok": True, "version": version})
        self.assertEqual(self.judge(self.shows(90), write(91)), set())
        for later in [self.shows(90), self.shows(2)], [self.shows(90), write(90)], [self.shows(90, owner=0)]:
            self.assertEqual(self.judge(*later), {"linearizable"})

    def test_only_the_repeat_of_a_create_in_doubt_may_find_its_file(self):
        create = {"op": "create", "path": "/v/a"}
        judge = lambda *errors: breaches(check_tides, calls("tide", *((create, error(name)) for name in errors)))
        self.assertEqual(judge("unknown", "exists"), set())
        for errors in ["exists"], ["unavailable", "exists"], ["unknown", "not_found"]:
            self.assertEqual(judge(*errors), {"at most once"})


class Memory(unittest.TestCase):
    def test_an_altered_replica_gives_no_wrong_answer_before_verify_or_after_it(self):
        def judge(*trials, alarms=1):
            note = {"note": "altered", "t": 2, "name": "replica", "size": 8, "alarms": alarms, "said": ""}
            notes = [note | dict(zip(["before", "status", "after"], trial)) for trial in trials]
            return breaches(check_altered_memory, [{"note": "fault", "t": 1, "what": "alter_memory"}, *notes])

        found, mended = (None, 1, None), (8, 0, 8)
        self.assertEqual((judge(found, mended), judge(mended, alarms=0)), (set(), {"untried"}))
        for trial in (9, 0, None), (9, 0, 9), (9, 1, 9), (9, 1, None), (9, 0, 8), (None, 0, 9):
            self.assertEqual(judge(found, trial), {"verify finds bad memory"})


class Reads(unittest.TestCase):
    def test_a_read_may_be_refused_but_is_never_in_doubt(self):
        judge = lambda name: breaches(check_reads_are_never_in_doubt, calls("names", (STAT, error(name))))
        self.assertEqual((judge("unavailable"), judge("unknown")), (set(), {"definite errors"}))


class Timeouts(unittest.TestCase):
    def test_a_call_may_not_outlast_its_timeout_by_seconds(self):
        judge = lambda t1: breaches(check_timeouts, [calls("names", (STAT, error("unavailable")))[0] | {"t1": t1, "timeout": 1}])
        self.assertEqual((judge(1.5), judge(5)), (set(), {"calls end in time"}))


class LibraryWatch(unittest.TestCase):
    def judge(self, *positions, has_ended=True):
        changes = [{"note": "change", "path": "/v", "change": {"position": position}} for position in (1, 2, 3, 4)]
        return breaches(check_library_watch, [*changes, {"note": "library-watching", "path": "/v", "after": 1},
                                              {"note": "library-watched", "positions": positions, "has_ended": has_ended}])

    def test_it_may_neither_miss_nor_repeat_a_change_nor_stop_early(self):
        self.assertEqual((self.judge(2, 3, 4), self.judge(2, 4), self.judge(2, 2, 3, 4)), (set(), {"change feed"}, {"change feed"}))
        self.assertEqual(self.judge(2, has_ended=False), {"keeps working"})


class Repeats(unittest.TestCase):
    def test_the_repeat_of_a_write_that_ran_may_be_in_doubt_but_not_refused(self):
        write = {"op": "create", "path": "/v/a", **IDENTITY}
        judge = lambda name: breaches(check_refused_repeats, calls("once", (write, {"ok": True}), (write, error(name))))
        self.assertEqual((judge("unknown"), judge("unavailable")), (set(), {"definite errors"}))


class Restores(unittest.TestCase):
    def judge(self, *ids):
        notes = [{"note": "restored", "way": "so", "answer": {"ok": True, "id": id}} for id in ids]
        return breaches(check_restores, calls("names", ({"op": "create", "path": "/v/a"}, {"ok": True, "id": 10})) + notes)

    def test_each_restore_gives_higher_ids_than_the_original_and_every_earlier_restore(self):
        self.assertEqual((self.judge(20, 30), self.judge(10), self.judge(30, 20)), (set(), {"restores"}, {"restores"}))


class Keys(unittest.TestCase):
    def test_a_withdrawn_key_gets_no_answer_from_the_state(self):
        judge = lambda answer: breaches(check_withdrawn_keys, calls("withdrawn", (STAT, answer)))
        self.assertEqual((judge(error("denied")), judge(error("not_found"))), (set(), {"withdrawn keys"}))

    def test_a_withdrawn_key_runs_no_command(self):
        note = {"note": "withdrawn", "t": 1, "name": "thief", "command": "backup", "status": 0}
        self.assertEqual(breaches(check_withdrawn_keys, [note]), {"withdrawn keys"})
        self.assertEqual(breaches(check_withdrawn_keys, [note | {"status": 2, "is_misspelt": True}]), {"untried"})


class Forgeries(unittest.TestCase):
    def judge(self, **outcome):
        note = {"note": "forged", "t": 1, "name": "thief", "is_member": True, "frames": 9, "was_heard": True, "was_answered": False, "was_obeyed": False}
        return breaches(check_forgeries, [note | outcome])

    def test_a_sidecar_gets_a_watermark_and_nothing_more(self):
        self.assertEqual((self.judge(), self.judge(was_answered=True), self.judge(was_obeyed=True)), (set(), {"withdrawn keys"}, {"withdrawn keys"}))

    def test_a_removed_node_gets_not_even_that(self):
        self.assertEqual((self.judge(is_member=False, was_heard=False), self.judge(is_member=False)), (set(), {"withdrawn keys"}))

    def test_forgeries_that_no_node_could_read_prove_nothing(self):
        self.assertEqual(self.judge(was_heard=False), {"untried"})

    def test_forged_batches_must_run_and_may_repeat_no_id(self):
        made = calls("names", ({"op": "create", "path": "/v/a"}, {"ok": True, "id": 10}))
        judge = lambda *ids: breaches(check_forged_batches, [*made, {"note": "forged-batches", "t": 1, "ids": ids, "new": len(ids)}])
        self.assertEqual((judge(8, 9), judge(9, 9), judge(10), judge()), (set(), {"withdrawn keys"}, {"withdrawn keys"}, {"untried"}))


class LibraryLeases(unittest.TestCase):
    def test_a_lease_is_not_called_held_after_the_next_grant(self):
        grants = calls("held", *(({"op": "lease_acquire", "path": "/v/a"}, {"ok": True, "token": token}) for token in (5, 6)))
        judge = lambda since: breaches(check_library_leases, [*grants, {"note": "held", "library": "Go", "token": 5, "since": since}])
        self.assertEqual((judge(2.5), judge(3.5)), (set(), {"leases"}))


class Times(unittest.TestCase):
    def test_a_volume_must_answer_within_two_seconds_and_only_a_flood_counts_as_an_overload(self):
        def judge(answered_at, fault):
            call = calls("names", (STAT, error("not_found")))[0] | {"t0": 10.5, "t1": answered_at}
            return breaches(check_recoveries, [call, {"note": "over", "t": 10, "what": fault}])

        self.assertEqual((judge(11.9, "pause"), judge(12.1, "pause"), judge(12.1, "flood")), (set(), {"recovers in time"}, {"recovers from an overload"}))

    def test_a_slow_or_failed_call_counts_from_the_fault(self):
        slow, quick, failed = Call("", 0.5, 2, STAT, {"ok": True}), Call("", 3, 3.125, STAT, {"ok": True}), Call("", 4, 4.125, STAT, error("overloaded"))
        self.assertEqual((longest_wait([slow, quick], 1), longest_wait([quick, failed], 1)), (1, failed.timeout))
        self.assertEqual((time_to_normal([slow, quick], 1), time_to_normal([slow, failed], 1)), (1, 3.125))


class Verdicts(unittest.TestCase):
    def test_an_outage_is_excused_only_while_the_readme_lists_its_bug_as_a_known_issue(self):
        def fails(breach, readme):
            return promises.verdict(breach, promises.known_issues(readme))[1]

        listed = "## Known issues\n- `one-down-one-rebooted`, `import-runs-twice`\n## Licence\n"
        self.assertFalse(fails("serves with a rebooted quorum", listed))
        self.assertTrue(fails("serves with a rebooted quorum", "## Known issues\n## Fixed\n`one-down-one-rebooted`\n"))
        self.assertTrue(fails("keeps working", listed))
        self.assertTrue(fails("imports run once", listed))

    def test_every_breach_that_a_judge_can_report_has_a_verdict(self):
        sources = "".join(path.read_text() for path in HERE.glob("*.py") if not path.name.startswith("test_"))
        reported = set(re.findall(r'(?:yield |PROMISE = |promise=|check_rising\(|check_steps\()"([a-z ]+)"', sources))
        self.assertEqual(reported - {*promises.SAFETY, *promises.OUTAGES, promises.UNTRIED}, set())

    def test_every_promise_that_a_verdict_names_is_in_the_list(self):
        listed = set(re.findall(r"^\| ([BDX]\d+) \|", (HERE.parents[1] / "tools/outside-check/promises.md").read_text(), re.M))
        named = " ".join([*promises.SAFETY.values(), *(ids for ids, _ in promises.OUTAGES.values())])
        self.assertEqual(set(named.split()) - listed, set())
