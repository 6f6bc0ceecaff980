"""Renames that commit in their own slot, and the ways for a replica to get their votes back.

A shard has the partitions 0 and 1. Each `R` in the log renames a file between them, with no logged vote.
If one partition's snapshot includes a rename and the other's does not, a replay needs the first one's vote.
The model visits every state of one replica, its disk and the log, under each of four rules:

  none     Nothing is kept.
  journal  The replica's own journal has the votes, and a snapshot waits for the journal.
  wait     A later record in the log has the votes, and a snapshot waits until that is chosen.
  carry    The same record, but no snapshot waits. It carries the votes that it has not seen logged.

It checks three promises, and prints a shortest run that breaks each:

  restart  The disk and the untrimmed log give the whole state, even if every peer is lost.
  backup   So do the files, and the journal as far as the newest snapshot, with no acceptors.
  trim     A full log can always be trimmed again.

It leaves out moves, the feed, locks and memory. `python3 direct_model.py` takes a few minutes.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

SLOTS = 6
MOST_UNTRIMMED = 3
RENAME, OTHER = "R", "."


class State(NamedTuple):
    # An entry is RENAME, OTHER, or the number of the slot whose votes it records.
    log: tuple[str | int, ...] = ()
    trimmed: int = 0
    applied: int = 0
    journal: int = 0
    # The journal has skipped a slot, and goes on only after a checkpoint.
    has_lapsed: bool = False
    manifest: int = 0
    snapshots: tuple[int, int] = (0, 0)
    # A state transfer has begun to replace the files.
    is_copying: bool = False


def renames(it: State, after: int, through: int) -> list[int]:
    return [slot for slot in range(after + 1, through + 1) if it.log[slot - 1] == RENAME]


def is_recorded(it: State, rename: int, through: int) -> bool:
    return rename in it.log[:through]


def is_full(it: State) -> bool:
    return len(it.log) - it.trimmed >= MOST_UNTRIMMED


def may_save(rule: str, it: State, slot: int, journal: int) -> bool:
    if rule == "journal":
        return not renames(it, journal, slot)
    if rule == "wait":
        return all(is_recorded(it, each, len(it.log)) for each in renames(it, 0, slot))
    return True


def with_snapshot(it: State, partition: int, slot: int) -> State:
    return it._replace(snapshots=(slot, it.snapshots[1]) if partition == 0 else (it.snapshots[0], slot))


def steps(rule: str, it: State) -> Iterator[tuple[str, State]]:
    if len(it.log) < SLOTS and not is_full(it):
        yield "log a rename", it._replace(log=(*it.log, RENAME))
        yield "log a write", it._replace(log=(*it.log, OTHER))
        for slot in renames(it, 0, len(it.log)) if rule in ("wait", "carry") else []:
            if not is_recorded(it, slot, len(it.log)):
                yield f"log the votes of {slot}", it._replace(log=(*it.log, slot))
    if it.journal > it.trimmed:
        yield f"trim through {it.journal}", it._replace(trimmed=it.journal)
    # A peer is ahead, obeys the same rule, and has a journal that keeps up.
    for partition in (0, 1):
        for slot in range(max(it.applied, it.snapshots[partition]) + 1, len(it.log) + 1):
            if may_save(rule, it, slot, slot):
                copied = with_snapshot(it, partition, slot)._replace(is_copying=True)
                yield f"copy a peer's snapshot of {partition} at {slot}", copied
    if it.is_copying:
        slot = max(it.snapshots)
        yield "finish the copy", State(it.log, it.trimmed, slot, slot, False, slot, (slot, slot))
        return
    if it.applied < len(it.log):
        yield "apply", it._replace(applied=it.applied + 1)
    if it.journal < it.applied and not it.has_lapsed:
        yield "save the journal", it._replace(journal=it.applied)
        yield "the journal lapses", it._replace(has_lapsed=True)
    for partition in (0, 1):
        if it.snapshots[partition] < it.applied and may_save(rule, it, it.applied, it.journal):
            yield f"save {partition} at {it.applied}", with_snapshot(it, partition, it.applied)
    slot = min(it.snapshots)
    if slot > it.manifest:
        has_lapsed = it.has_lapsed and slot <= it.journal
        yield "save the manifest", it._replace(manifest=slot, journal=max(slot, it.journal), has_lapsed=has_lapsed)


def can_replay(rule: str, it: State, through: int) -> bool:
    """Whether the votes can be had from the disk and from the slots up to `through`."""
    ahead = max(it.snapshots)

    def has_vote(slot: int) -> bool:
        if rule == "journal":
            return slot <= it.journal
        if rule == "carry" and not is_recorded(it, slot, ahead):
            return True
        return is_recorded(it, slot, through)

    return all(map(has_vote, renames(it, min(it.snapshots), ahead)))


def check(rule: str) -> None:
    came_from: dict[State, tuple[str, State] | None] = {State(): None}
    sources: dict[State, list[State]] = {}
    queue = deque([State()])
    while queue:
        state = queue.popleft()
        for step, after in steps(rule, state):
            # An operator could always copy a peer, but all replicas may have lapsed alike.
            if not step.startswith("copy"):
                sources.setdefault(after, []).append(state)
            if after not in came_from:
                came_from[after] = (step, state)
                queue.append(after)
    can_trim = {it for it in came_from if not is_full(it)}
    queue.extend(can_trim)
    while queue:
        earlier = set(sources.get(queue.popleft(), [])) - can_trim
        can_trim |= earlier
        queue.extend(earlier)
    breaches = {
        "restart": lambda it: not can_replay(rule, it, len(it.log)),
        "backup": lambda it: it.journal >= max(it.snapshots) and not can_replay(rule, it, max(it.snapshots)),
        "trim": lambda it: it not in can_trim,
    }
    print(f"{rule}: {len(came_from):,} states")
    for promise, is_breach in breaches.items():
        last, run = next(filter(is_breach, came_from), None), []
        verdict = "holds" if last is None else "BREAKS: "
        while last is not None and (link := came_from[last]):
            step, last = link
            run.append(step)
        print(f"  {promise} {verdict}{'; '.join(reversed(run))}")


if __name__ == "__main__":
    for each in ("none", "journal", "wait", "carry"):
        check(each)
