#!/usr/bin/env python3
"""Says what service each stretch of a trial lost, as Markdown, from its merged report."""

import argparse
import json
from itertools import pairwise
from pathlib import Path

from table import print_table

TICKS_PER_SECOND = 10


def row(ticks: list[dict[str, int]], begin: int, end: int, offered: float) -> list[str]:
    within = ticks[begin * TICKS_PER_SECOND : end * TICKS_PER_SECOND]
    writes, reads, refused, slow, latency_us = (
        sum(tick[field] for tick in within) for field in ("writes", "reads", "refused", "slow", "total_latency_us")
    )
    return [
        f"{begin} to {end}",
        f"{(writes + reads) / (end - begin):,.0f}",
        f"{latency_us / 1000 / max(writes + reads, 1):.0f}",
        f"{refused / offered:.3f}",
        f"{(refused + slow) / offered:.2f}",
        f"{sum(tick['writes'] == 0 for tick in within) / TICKS_PER_SECOND:.1f}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="from `gridlog bench merge --json`")
    parser.add_argument("cuts", type=int, nargs="*", help="the seconds at which a stretch begins, such as each fault's")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    ticks = report["raw"]["timeline"]
    cuts = sorted({0, *arguments.cuts, len(ticks) // TICKS_PER_SECOND})
    print_table(
        ["Seconds", "Answered a second", "Mean, ms", "Refused, s", "Lost service, s", "With no write answered, s"],
        (row(ticks, begin, end, report["offered"]) for begin, end in pairwise(cuts)),
    )


if __name__ == "__main__":
    main()
