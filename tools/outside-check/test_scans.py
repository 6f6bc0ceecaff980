"""The judges of scans and of the archive pass a right record, and catch a wrong one."""

import unittest

from archives import check_archives
from history import History
from scans import BEADS, check_scans, place_of, thicket_after


def breaches(check, *lines):
    """Each call ends before the next begins."""
    timed = [line | ({"t": at} if "note" in line else {"t0": at, "t1": at + 0.5}) for at, line in enumerate(lines)]
    return {breach for breach, _ in check(History(timed))} - {"untried"}


def slide(step):
    return {"work": "thicket", "req": {"op": "rename", "from": place_of(step), "to": place_of(step + BEADS)}, "ans": {"ok": True}}


def page(names, after=None, **request):
    answer = {"ok": True, "entries": [{"name": name} for name in names], "next": after}
    return {"work": "thicket", "req": {"op": "scan", "path": "/", **request}, "ans": answer}


class Judges(unittest.TestCase):
    def test_any_slice_of_the_present_subtree_passes(self):
        now = thicket_after(1)
        pages = [page(now), page(now[2:5], now[5], start=now[2], limit=3), page([], "0"),
                 page([name for name in now if name.startswith("8/")], prefix="8/", start="8/")]
        self.assertEqual(breaches(check_scans, slide(0), *pages), set())

    def test_a_page_that_is_no_slice_of_it_is_caught(self):
        before, now = thicket_after(0), thicket_after(1)
        lies = {
            "stale": page(before),
            "from the future": page(thicket_after(2)),
            "of two moments": page([name for name in now if name in before]),
            "in the order of the paths' bytes": page(sorted(now)),
            "a gap before the next": page(now[:4], now[5]),
            "an early end": page(now[:-1]),
            "before its start": page(now, start=now[1]),
            "beyond its prefix": page(now, prefix="8"),
            "over its limit": page(now, limit=3),
            "no advance": page([], now[1], start=now[1]),
        }
        for what, lie in lies.items():
            self.assertEqual(breaches(check_scans, slide(0), lie), {"pages of a scan"}, what)

    def test_a_rollback_that_succeeds_must_have_brought_back_each_id(self):
        rollback = {"note": "rollback", "status": 0, "wanted": {"a": [7, 1, "x"]}, "found": {"a": [7, 1, "x"]}, "revives": False}
        self.assertEqual(breaches(check_archives, rollback, rollback | {"status": 1, "found": {}}), set())
        self.assertEqual(breaches(check_archives, rollback | {"found": {"a": [8, 1, "x"]}}), {"rollbacks"})

    def test_no_rollback_may_leave_contents_that_a_collector_has_erased(self):
        rollback = {"note": "rollback", "status": 1, "found": {"a": [7, 1, "x"]}, "ended": 100}
        for data, found in (("y", set()), ("x", {"rollbacks"})):
            self.assertEqual(breaches(check_archives, {"note": "erased", "contents": [[7, data]]}, rollback), found)

    def test_the_newest_moment_must_be_restored(self):
        refusal = {"note": "unarchived", "moment": "latest", "status": 1, "said": ""}
        self.assertEqual(breaches(check_archives, refusal), {"archives keep up"})
