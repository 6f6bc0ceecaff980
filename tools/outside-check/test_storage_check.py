"""Each judge of a storage provider's clients passes a right record, and catches a wrong one."""

import unittest

from history import History
from storage import ACCOUNTS, BALANCE, contents
from storage_check import STORAGE_CHECKS


def call(work, op, answer, **request):
    return {"work": f"store-{work}", "req": {"op": op, **request}, "ans": {"ok": "error" not in answer, **answer}}


def breaches(*lines):
    """Each call ends before the next begins."""
    history = History([line | {"t0": at / 10, "t1": at / 10 + 0.05} for at, line in enumerate(lines)])
    return {breach for check in STORAGE_CHECKS for breach, _ in check(history)} - {"untried"}


def page(first=BALANCE, version=5):
    entries = [{"name": name, "version": version, **contents(BALANCE)} for name in ACCOUNTS]
    return call("accounts", "list", {"entries": [entries[0] | contents(first), *entries[1:]]}, full=True)


class Judges(unittest.TestCase):
    def test_half_a_transaction_and_a_lost_one_are_caught(self):
        self.assertEqual(breaches(page(), page(version=6)), set())
        self.assertEqual(breaches(page(first=BALANCE + 1)), {"whole transactions"})
        self.assertEqual(breaches(page(version=6), page()), {"durable"})

    def test_a_job_that_commits_after_another_has_the_lock_is_caught(self):
        commit, rival = call("job", "txn", {}, ops=[{"token": 1}]), call("job", "lease_acquire", {"token": 2})
        self.assertEqual((breaches(commit, rival), breaches(rival, commit)), (set(), {"fencing"}))

    def test_a_trash_that_drops_an_entry_early_is_caught(self):
        lost = call("trash", "undelete", {"error": "not_found"}, id=7)
        for permanent, found in ((True, set()), (False, {"the trash"})):
            delete = call("step", "delete", {}, recursive=True, permanent=permanent, if_id=7)
            self.assertEqual(breaches(delete, lost), found)

    def test_a_leak_and_the_report_of_a_live_file_are_caught(self):
        made, report = call("step", "create", {"id": 7}), call("dead", "collect_list", {"entries": [{"id": 7}]})
        gone, kept = ({"note": "stock", "alive": alive} for alive in ([], [7]))
        self.assertEqual(breaches(made, report, gone) | breaches(made, kept), set())
        self.assertEqual(breaches(made, gone), {"every dead file"})
        self.assertEqual(breaches(made, report, kept), {"only dead files"})
        self.assertEqual(breaches(made, report, call("step", "stat", {"id": 7}), gone), {"only dead files"})
