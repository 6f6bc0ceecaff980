"""Which slots an archive may claim to restore, for every subset of a small history's objects.

Objects are never rewritten. So whatever crashes, rival archivers and pruners do, a reader sees some
subset of them. Each rule for choosing among them is checked by replaying its choice, and comparing
that with the true state. Run it with no arguments. It models the design, and not the code.

Partition P stays on shard 0. Q moves to the new shard 1, which follows it from slot 2, and owns it
from slot 3. Every slot writes to both. A second log, as after a restore, parts from the first at slot 3.
"""

from collections.abc import Sequence
from itertools import combinations
from typing import NamedTuple

LAST_SLOT, FOLLOWED_FROM, OWNED_FROM, FORK = 5, 2, 3, 3


class Segment(NamedTuple):
    log: str
    shard: int
    first: int
    last: int


class Base(NamedTuple):
    log: str
    shard: int
    manifest: int
    files: tuple  # Pairs of a partition and the slot of its file.


Choice = dict[int, tuple[Base, dict[int, str]]]

OBJECTS: list[Segment | Base] = [
    *(Segment("a", 0, *it) for it in [(1, 2), (3, 3), (3, 4), (4, 5), (5, 5)]),
    *(Segment("a", 1, *it) for it in [(2, 2), (3, 3), (4, 5)]),
    Segment("b", 0, 4, 5),
    Base("a", 0, 0, (("P", 0), ("Q", 1))),
    Base("a", 0, 3, (("P", 4),)),
    Base("a", 1, 1, ()),
    Base("a", 1, 2, (("Q", 4),)),
]
RULES = ["one log", "no later file", "no hole", "shards from the placement", "has what it owns"]


def write(log: str, slot: int) -> tuple[int, str]:
    return slot, log if slot > FORK else "a"


def owners(slot: int) -> dict[str, int]:
    return {"P": 0, "Q": int(slot >= OWNED_FROM)}


def plan(objects: Sequence[Segment | Base], slot: int, rules: set[str]) -> Choice | None:
    """A base and the log of each later slot, for each shard. None if `slot` is refused."""
    objects = [it for it in objects if it.log == "a" or "one log" not in rules]
    shards = set(owners(slot).values()) if "shards from the placement" in rules else {it.shard for it in objects}
    chosen = {}
    for shard in shards:
        own = [it for it in objects if it.shard == shard]
        journal = {n: it.log for it in own if isinstance(it, Segment) for n in range(it.first, it.last + 1)}
        owned = {partition for partition, owner in owners(slot).items() if owner == shard}
        for base in (it for it in own if isinstance(it, Base) and it.manifest <= slot):
            needed = range(base.manifest + 1, slot + 1)
            if "no later file" in rules and any(at > slot for _, at in base.files):
                continue
            if "has what it owns" in rules and not owned <= dict(base.files).keys():
                continue
            if not all(n in journal for n in (needed if "no hole" in rules else needed[-1:])):
                continue
            chosen[shard] = base, {n: journal[n] for n in needed if n in journal}
    return chosen if shards and len(chosen) == len(shards) else None


def replay(chosen: Choice, slot: int) -> dict[str, list[tuple[int, str]]]:
    state = {}
    for partition, shard in owners(slot).items():
        if shard in chosen:
            base, journal = chosen[shard]
            at = dict(base.files).get(partition, 0)
            sent = [n for n in sorted(journal) if n > at and (shard == 0 or n >= FOLLOWED_FROM)]
            state[partition] = [write(base.log, n) for n in range(1, at + 1)] + [write(journal[n], n) for n in sent]
    return state


def check(rules: set[str]) -> tuple[int, str | None]:
    claims = 0
    for count in range(len(OBJECTS) + 1):
        for objects in combinations(OBJECTS, count):
            for slot in range(1, LAST_SLOT + 1):
                if chosen := plan(objects, slot, rules):
                    claims += 1
                    true = [write("a", n) for n in range(1, slot + 1)]
                    if replay(chosen, slot) != {"P": true, "Q": true}:
                        return claims, f"slot {slot} is wrong from {objects}"
    return claims, None


if __name__ == "__main__":
    for dropped in RULES:
        _, bad = check(set(RULES) - {dropped})
        print(f"without '{dropped}': {bad}")
        assert bad
    claims, bad = check(set(RULES))
    assert claims and not bad, bad
    print(f"with all: {claims:,} restores from {2 ** len(OBJECTS):,} subsets, and none is wrong")
    print("with every object:", [n for n in range(1, LAST_SLOT + 1) if plan(OBJECTS, n, set(RULES))])
