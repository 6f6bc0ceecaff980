#!/usr/bin/env python3
"""Says where the time of a run on many machines went, as Markdown, from what machine.sh collected."""

import argparse
import json
import math
import re
import tarfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import Any

Json = dict[str, Any]
USER, NICE, SYSTEM, IDLE, IO_WAIT, INTERRUPTS, SOFT_INTERRUPTS, WITHHELD = range(8)
STAGES = ["socket_wait", "log_batch", "vote_sync", "read_round", "read_wait", "lane_round", "event_loop", "not_running"]


@dataclass
class Span:
    """What one machine did between two of its samples."""

    name: str
    first: Json
    last: Json
    report: Json | None

    @property
    def kind(self) -> str:
        roles = self.last["roles"]
        return "frontend" if "sidecar" in roles else "replica" if "replica" in roles else "log"

    @property
    def seconds(self) -> float:
        return float(self.last["time"] - self.first["time"])

    def share(self, *columns: int) -> float:
        ticks = [after - before for before, after in zip(self.first["ticks"], self.last["ticks"], strict=True)]
        return float(sum(ticks[column] for column in columns) / sum(ticks))

    def rates(self, table: str, column: int) -> dict[str, float]:
        """How much a counter rose in a second, for each disk, interface or thread."""
        before = self.first[table]
        return {
            key: (row[column] - (before[key][column] if key in before else 0)) / self.seconds
            for key, row in self.last[table].items()
        }

    def most(self, table: str, column: int) -> float:
        return max(self.rates(table, column).values(), default=0)

    def rises(self) -> Counter[str]:
        """How much each metric rose, over all its nodes."""
        rises: Counter[str] = Counter()
        for node, values in self.last["nodes"].items():
            before = self.first["nodes"][node]
            rises.update({key: value - before.get(key, 0) for key, value in values.items()})
        return rises


def read_span(archive: Path, trial: str, start: float, end: float) -> Span:
    with tarfile.open(archive) as tar:
        files = {Path(it.name).name: file.read() for it in tar if (file := tar.extractfile(it))}
    samples = [json.loads(line) for line in files["samples.jsonl"].splitlines(keepends=True) if line.endswith(b"\n")]
    within = [sample for sample in samples if start <= sample["time"] <= end]
    report = files.get(f"part-{trial}.json")
    return Span(archive.parent.name, within[0], within[-1], json.loads(report) if report else None)


def print_table(heading: list[str], rows: Iterable[list[str]]) -> None:
    for row in [heading, ["---"] * len(heading), *rows]:
        print("| " + " | ".join(row) + " |")
    print()


def half_most_all(values: Iterable[float], form: str) -> str:
    """The values that half, 90% and all are within."""
    ordered = sorted(values)
    return ", ".join(format(ordered[math.ceil(len(ordered) * share) - 1], form) for share in (0.5, 0.9, 1))


def print_machines(kinds: dict[str, list[Span]]) -> None:
    measures: dict[str, Callable[[Span], float]] = {
        "Computing, % of its cores": lambda it: 100 * it.share(USER, NICE),
        "In the kernel, %": lambda it: 100 * it.share(SYSTEM, INTERRUPTS, SOFT_INTERRUPTS),
        "Withheld by the host, %": lambda it: 100 * it.share(WITHHELD),
        "Idle, %": lambda it: 100 * it.share(IDLE, IO_WAIT),
        "Its busiest thread runs, %": lambda it: it.most("threads", 0) / 10,
        "Threads that wait for a core, in hundredths": lambda it: sum(it.rates("threads", 1).values()) / 10,
        "Its disk is busy, %": lambda it: it.most("disks", 2) / 10,
        "Written to disk, MB/s": lambda it: it.most("disks", 1) / 1e6,
        "Sent, MB/s": lambda it: it.most("interfaces", 2) / 1e6,
        "Sent, thousands of packets a second": lambda it: it.most("interfaces", 3) / 1e3,
    }
    print_table(
        ["Half, 90% and all are within", *(f"{len(spans)} {kind} machines" for kind, spans in kinds.items())],
        ([name, *(half_most_all(map(of, spans), ".0f") for spans in kinds.values())] for name, of in measures.items()),
    )


def print_threads(kinds: dict[str, list[Span]]) -> None:
    rows = []
    for kind, spans in kinds.items():
        cores: defaultdict[str, list[float]] = defaultdict(list)
        for span in spans:
            for thread, ms in span.rates("threads", 0).items():
                program, name, _ = thread.split()
                cores[program if program in ("other", "bench") else re.sub(r"-\w*$", "", name)].append(ms / 1000)
        busy = sorted(cores.items(), key=lambda it: -sum(it[1]))
        rows += [[kind, name, f"{sum(each):.1f}", f"{max(each):.0%}"] for name, each in busy if sum(each) >= 0.3]
    print_table(["Machines", "Threads", "Cores in all", "The busiest"], rows)


def quantile_ms(rises: Counter[str], stage: str, share: float) -> float:
    """Interpolates within a bucket, as Prometheus does. The buckets double, so it is rough."""
    prefix, count = f"{stage}_seconds_bucket ", rises[f"{stage}_seconds_count"]
    buckets = sorted((float(key.removeprefix(prefix)), n) for key, n in rises.items() if key.startswith(prefix))
    low, below = 0.0, 0
    for high, within in buckets:
        if within >= count * share:
            return 1000 * (low + (high - low) * (count * share - below) / (within - below))
        low, below = high, within
    return math.inf


def print_stages(kinds: dict[str, list[Span]]) -> None:
    rows = []
    for kind, spans in kinds.items():
        each = [span.rises() for span in spans]
        for stage in STAGES:
            if seen := [rises for rises in each if rises[f"{stage}_seconds_count"] >= 100]:
                times = (half_most_all((quantile_ms(it, stage, share) for it in seen), ".1f") for share in (0.5, 0.99))
                rows.append([kind, f"`{stage}`", *times])
    print_table(["Machines", "Stage", "Median, ms: half, 90%, all machines", "p99, ms"], rows)


def print_clients(spans: list[Span]) -> None:
    def latency(span: Span, kind: str, field: str) -> float:
        return float(span.report and span.report[kind][field] or math.inf)

    fields = ("p50_ms", "p99_ms")
    print_table(
        ["Requests", "Median, ms: half, 90%, all hosts", "p99, ms"],
        (
            [kind, *(half_most_all((latency(it, kind, field) for it in spans), ".0f") for field in fields)]
            for kind in ("writes", "reads")
        ),
    )
    ordered = sorted(spans, key=lambda it: latency(it, "reads", "p50_ms"))
    tail = math.ceil(len(ordered) * 0.9)
    print_table(
        ["Hosts, by the median of their reads", "Withheld", "Idle", "Refused by each"],
        (
            [
                name,
                f"{mean(it.share(WITHHELD) for it in group):.0%}",
                f"{mean(it.share(IDLE, IO_WAIT) for it in group):.0%}",
                f"{mean(it.report['refused'] for it in group if it.report):,.0f}",
            ]
            for name, group in (("The quickest 90%", ordered[:tail]), ("The rest", ordered[tail:]))
            if group
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="holds a folder with results.tar.xz for each machine")
    parser.add_argument("trial", help="the name that was given to `machine.sh offer`")
    parser.add_argument("start", type=float, help="its start, in Unix time")
    parser.add_argument("seconds", type=float, help="its length")
    arguments = parser.parse_args()
    kinds: defaultdict[str, list[Span]] = defaultdict(list)
    for archive in sorted(arguments.folder.glob("*/results.tar.xz")):
        span = read_span(archive, arguments.trial, arguments.start, arguments.start + arguments.seconds)
        kinds[span.kind].append(span)
    print_machines(kinds)
    print_threads(kinds)
    print_stages(kinds)
    if loaded := [span for spans in kinds.values() for span in spans if span.report]:
        print_clients(loaded)


if __name__ == "__main__":
    main()
