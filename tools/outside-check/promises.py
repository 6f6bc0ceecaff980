"""Names the promises of tools/outside-check/promises.md that each kind of breach breaks, and says how grave it is."""

import re
from pathlib import Path

KNOWN_ISSUES = Path(__file__).resolve().parents[2] / "README.md"

# Lost data, wrong answers and rights that were not given. None of these is ever excused.
SAFETY = {
    "durable": "B1 B5 B8",
    "readable at the end": "B1 B8",
    "one order": "B2 D15",
    "replicas agree": "B2 D38",
    "linearizable": "B3 B6",
    "at most once": "B4 D9 D45",
    "catches up first": "B7 D31",
    "definite errors": "D1 D46",
    "leases": "D3",
    "fencing": "D3",
    "sessions": "D9 D51",
    "atomic rename": "D12",
    "exact quotas": "D13",
    "joined pages": "D14",
    "directories move whole": "D12 D14",
    "imports run once": "B4 D16 D45",
    "imports are seen whole": "D14 X8",
    "repeats get the first answer": "D9 D45",
    "verify finds bad memory": "D38",
    "change feed": "D18 D68",
    "backup": "D40 D56 D57",
    "restores": "D15 D41 D54",
    "tenants are isolated": "D10 D42",
    "withdrawn keys": "D43 D65 D66 X14",
    "records keep their positions": "B1 D88",
    "only sent records": "D88",
    "whole appends": "D89",
    "appends run once": "B4 D89",
    "conditional appends": "D90",
    "true mismatches": "D90",
    "fresh streams": "B3 D91",
    "no record from the future": "B3 D91",
    "followers": "D92",
    "whole records": "B1 B3",
    "whole transactions": "D101 D102",
    "the trash": "D103",
    "leases follow renames": "D104",
    "only dead files": "D110",
    "every dead file": "D110",
    "pages of a scan": "B3 D112",
    "rollbacks": "D114",
    "data is intact": "B1 D115",
}
# Time that was lost, with the bugs that are known to cause it. It counts as known only while the known issues list one of them.
OUTAGES = {
    "keeps working": ("B6 D4 D5 D24 D34", ""),
    "no crash": ("B6", ""),
    "memory is bounded": ("D28 D29", ""),
    "catches up by itself": ("B7 D31", ""),
    "reads beside full disks": ("D32", ""),
    "starts on a full disk": ("D8 D32", ""),
    "serves on slow disks": ("B7 D25", ""),
    "serves beside a thin link": ("D5 D23", ""),
    "serves beside cut links": ("D5 D23", ""),
    "serves beside a thin link and a slow disk": ("D5 D23", ""),
    "serves while all replicas fetch": ("D23", ""),
    "serves beside an unheard proxy": ("D23", ""),
    "serves beside a hung disk": ("D5", ""),
    "replaces a hung disk": ("D34 D61", ""),
    "serves with a quorum alive": ("B5 X1", ""),
    "serves with a rebooted quorum": ("B5 X1", "one-down-one-rebooted"),
    "refuses a change that stops service": ("D34", ""),
    "imports finish": ("D14 D16", ""),
    "health tells": ("D39", ""),
    "health tells of a hung disk": ("D33 D39", ""),
    "serves beside a thief": ("D43 D66", ""),
    "recovers in time": ("D24", ""),
    "recovers from an overload": ("D24", "flow-promise-is-not-kept"),
    "moves large directories on slow disks": ("D12 D17 D36", ""),
    "backups finish": ("D40", ""),
    "archives keep up": ("D113", ""),
    "calls end in time": ("D53", ""),
    "gateways stop in time": ("D69", ""),
}
# No promise was broken, but the run proves less than it should.
UNTRIED = "untried"


def known_issues(page):
    section = re.search(r"^#+ Known issues$(.*?)(?=^## |\Z)", page, re.M | re.S)
    return set(re.findall(r"[a-z]+(?:-[a-z]+)+", section[1])) if section else set()


def verdict(breach, known):
    """Gives a heading for this kind of breach, and whether it fails the run."""
    if breach == UNTRIED:
        return "UNTRIED: the run proves too little", True
    if breach in SAFETY:
        return f"SAFETY BREACH of {SAFETY[breach]}: {breach}", True
    promises, bugs = OUTAGES[breach]
    if listed := [bug for bug in bugs.split() if bug in known]:
        return f"known outage, against {promises}: {breach} (see {', '.join(listed)})", False
    return f"OUTAGE, against {promises}: {breach}", True
