"""Clients that `scan` a subtree while it changes, and their judge.

The *thicket* is a few nested directories, among which one bead at a time is renamed. Some beads are directories.
The whole subtree follows from the number of steps taken, so each page must be a slice of the subtree at one step.
The directories' names are such that the order of a walk differs from that of the paths' bytes.
"""

from __future__ import annotations

import functools
import itertools
import random
from collections.abc import Iterator

from history import Call, History
from program import Pipe, Program
from tree import bead, scattered
from tree_check import check_steps

from workloads import Clients

BEADS = 12
DIRECTORIES = ["8", "8/8", "8/8/8", "8-8", "8.", "c", "c/4"]
# What every third bead holds.
LEAVES = ["x", "y"]
# As many as a page holds if no limit is given.
MOST_ENTRIES = 4000

Breaches = Iterator[tuple[str, str]]


def place_of(step: int) -> str:
    """Where a step puts its bead. The first `BEADS` steps make them."""
    parents = ["", *(f"{directory}/" for directory in DIRECTORIES)]
    return parents[int(scattered(-step), 16) % len(parents)] + str(bead(step))


def inside(step: int) -> list[str]:
    return [f"{place_of(step)}/{leaf}" for leaf in LEAVES if step % 3 == 0]


def in_walk_order(path: str) -> list[str]:
    return path.split("/")


@functools.lru_cache(maxsize=256)
def thicket_after(renames: int) -> list[str]:
    steps = range(renames, renames + BEADS)
    return sorted([*DIRECTORIES, *map(place_of, steps), *itertools.chain(*map(inside, steps))], key=in_walk_order)


class Scanners:
    def __init__(self, clients: Clients, program: Program) -> None:
        self.clients, self.program, self.steps = clients, program, 0
        # The judge of the change feed passes over volumes whose names lack the recording's tag.
        self.volume = f"/scan-{random.getrandbits(32):x}"
        self.root = f"{self.volume}/thicket"

    def start(self) -> None:
        pipe = Pipe(self.program, self.clients.recorder, 0.3)
        for path in [self.volume, self.root, *(f"{self.root}/{directory}" for directory in DIRECTORIES)]:
            pipe.insist("setup", "mkdir", path=path)
        for step in range(BEADS):
            pipe.insist("setup", "mkdir" if inside(step) else "create", path=f"{self.root}/{place_of(step)}")
            for leaf in inside(step):
                pipe.insist("setup", "create", path=f"{self.root}/{leaf}")
        # Names on both sides, which no page may show.
        for neighbour in ("thicke", "thicket-", "thickets"):
            pipe.insist("setup", "create", path=f"{self.volume}/{neighbour}")
        self.clients.start_with(pipe, self.slide)
        for job, timeout in ((self.scan, 0.3), (self.scan, 5), (self.split, 5)):
            self.clients.start_with(Pipe(self.program, self.clients.recorder, timeout), job)

    def slide(self, pipe: Pipe) -> None:
        while self.clients.going():
            ends = {"from": f"{self.root}/{place_of(self.steps)}", "to": f"{self.root}/{place_of(self.steps + BEADS)}"}
            pipe.insist("thicket", "rename", **ends)
            self.steps += 1

    def scan(self, pipe: Pipe) -> None:
        while self.clients.going():
            some = random.choice(thicket_after(self.steps))
            choices = {"start": random.choice([some, f"{some}/", some[:-1]]), "prefix": some[: random.randint(1, 4)], "limit": random.randint(1, 9)}
            fields = {name: value for name, value in choices.items() if random.random() < 0.3}
            while (page := pipe.call("thicket", "scan", path=self.root, **fields)).get("next") and self.clients.going():
                fields["start"] = page["next"]

    def split(self, _pipe: Pipe) -> None:
        """Gives pages boundaries to end at. It waits first, so that the thicket is also scanned while it is whole."""
        while not self.clients.done.wait(10):
            path = random.choice([self.root, *(f"{self.root}/{directory}" for directory in DIRECTORIES)])
            with self.clients.splitting:
                self.program.run("split", path, "--at", random.choice("2468ace"), "--timeout", 3)


def is_page_of(call: Call, paths: list[str]) -> bool:
    start, after = in_walk_order(call.req.get("start", "")), call.ans.get("next")
    end = in_walk_order(after) if after else None
    is_within = lambda path: start <= in_walk_order(path) and (end is None or in_walk_order(path) < end)
    wanted = [path for path in paths if is_within(path) and path.startswith(call.req.get("prefix", ""))]
    is_bounded = len(wanted) <= call.req.get("limit", MOST_ENTRIES) and (end is None or start < end)
    return bool(call.ok) and is_bounded and [entry["name"] for entry in call.ans["entries"]] == wanted


def check_scans(history: History) -> Breaches:
    calls = history.of("thicket")
    step_of = lambda rename: int(rename.path.rsplit("-", 1)[1]) + 1
    yield from check_steps("pages of a scan", calls, step_of, lambda call, step: is_page_of(call, thicket_after(step)))
    if calls and not any(call.op == "scan" and call.ok and call.ans["entries"] for call in calls):
        yield "untried", "no scan gave any entry, so that is untried"
