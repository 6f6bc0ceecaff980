"""The judge of blobs passes a right record, and catches a wrong one."""

import unittest

from bulk import check_blobs
from test_scans import breaches


def write(size, error=None):
    return {"work": "blob", "req": {"op": "set_attr", "path": "/b", "size": size}, "ans": {"ok": not error, "error": error}}


def read(size, is_intact=True):
    return {"work": "blob", "req": {"op": "stat", "path": "/b"}, "ans": {"ok": True, "size": size, "is_intact": is_intact}}


class Blobs(unittest.TestCase):
    def test_a_write_in_doubt_may_land_late_and_fail_the_next_ones_guard(self):
        self.assertEqual(breaches(check_blobs, write(1, "unknown"), read(0), write(1, "version_mismatch"), read(1), write(2), read(2)), set())

    def test_each_lie_is_caught(self):
        lies = [
            ("durable", [write(1), read(0)]),
            ("durable", [write(1, "unknown"), read(1), read(0)]),
            ("definite errors", [write(1, "overloaded"), read(1)]),
            ("at most once", [read(0), write(1, "version_mismatch")]),
            ("data is intact", [write(1), read(1, is_intact=False)]),
        ]
        for breach, lines in lies:
            self.assertEqual(breaches(check_blobs, *lines), {breach}, lines)
