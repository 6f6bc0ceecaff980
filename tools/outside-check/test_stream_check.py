"""The judge of streams passes a true record, and catches each kind of lie."""

import unittest
from dataclasses import replace

from stream_check import Call, breaches

FIRST = Call(True, 0, 1, ("a", "b"), first=0, end=2)
SECOND = Call(True, 2, 3, ("c",), first=2, end=3, if_end=2)
READ = Call(False, 4, 5, ("b", "c"), first=1, end=3)


def found(calls=(FIRST, SECOND, READ), final="abc", followed=None):
    return {what for what, _ in breaches(list(calls), [followed or list(enumerate(final))], list(final))}


class Judge(unittest.TestCase):
    def test_a_true_record_passes(self):
        self.assertEqual(found(), set())
        in_doubt, refused = Call(True, 1.5, 1.8, ("c",), "unknown", if_end=2), Call(True, 6, 7, ("d",), "end_mismatch", if_end=2)
        self.assertEqual(found([FIRST, in_doubt, SECOND, replace(SECOND, t0=8, t1=9), refused]), set())

    def test_a_repeat_may_be_refused_but_may_not_get_another_answer(self):
        self.assertEqual(found([FIRST, SECOND, replace(SECOND, t0=8, t1=9, error="unavailable")]), set())
        self.assertIn("definite errors", found([FIRST, SECOND, replace(SECOND, t0=8, t1=9, error="end_mismatch")]))

    def test_each_lie_is_caught(self):
        lies = {
            "appends run once": found(final="abcc"),
            "only sent records": found(final="abcd"),
            "whole appends": found([replace(FIRST, error="unknown")], "a"),
            "records keep their positions": found(final="ab"),
            "conditional appends": found([FIRST, replace(SECOND, if_end=1)]),
            "definite errors": found([FIRST, replace(SECOND, error="unavailable")]),
            "true mismatches": found([FIRST, replace(SECOND, error="end_mismatch")], "ab"),
            "no record from the future": found([FIRST, SECOND, replace(READ, t0=1, t1=1.5)]),
            "fresh streams": found([FIRST, SECOND, replace(READ, records=("b",), end=2)]),
            "followers": found(followed=[(0, "a"), (2, "c")]),
        }
        for what, caught in lies.items():
            self.assertIn(what, caught)
