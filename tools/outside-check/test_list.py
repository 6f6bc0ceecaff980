"""Holds tools/outside-check/promises.md to its word: every test, case, fault and file that it names as a check must exist."""

import re
import unittest
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# The first column that names checks, by the letter of the row.
FIRST_CHECK = {"B": 3, "D": 4, "X": 5}


def names_of_checks():
    for row in (ROOT / "tools/outside-check/promises.md").read_text().splitlines():
        if promise := re.match(r"\| ([BDX])\d+ \|", row):
            for name in re.findall(r"`([\w./-]+)`", "".join(row.split("|")[FIRST_CHECK[promise[1]]:])):
                yield promise[0].strip("| "), name


def checks_that_exist():
    rust = "".join(path.read_text() for path in (ROOT / "crates").rglob("*.rs"))
    own = "".join(path.read_text() for path in [*HERE.glob("*.py"), HERE / "run"] if not path.name.startswith("test_"))
    cases = [path.stem for path in (ROOT / "tools/fault-suite/cases").glob("*/*.py")]
    return {*re.findall(r"fn (\w+)\(\)", rust), *re.findall(r"def (\w+)", own), *re.findall(r'"([\w-]+)"', own), *cases}


class TheList(unittest.TestCase):
    def test_every_check_that_it_names_exists(self):
        checks = checks_that_exist()
        is_missing = lambda name: name not in checks and not name.startswith("--") and not (ROOT / name).exists()
        self.assertEqual([(promise, name) for promise, name in names_of_checks() if is_missing(name)], [])
