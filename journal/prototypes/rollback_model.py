"""Every interleaving of one file's tenant, the reaper, a collector, a rollback and a restore.

Run it with no arguments. It prints the shortest bad run of each naive rule, and fails unless the
rules of the chosen design have none. It models the design, and not the code.

The file's contents are named by its data, which is 1 at the moment to which a rollback returns.
A row is (kind, data, log time, generation, whether it was queued before the rollback began).
A revive is a transaction: it is voted on, and commits later. Reads do not wait for it.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

LAST_TIME, FLOORS, MOST_ROLLBACKS = 3, (1, 2), 2


class State(NamedTuple):
    # In the cluster, and so in a backup.
    now: int = 0
    place: str = "live"  # or trash, buried (awaiting the reaper), gone, elsewhere (another volume)
    data: int = 1
    rows: frozenset = frozenset()
    floor: int = 2
    final_before: int = 0
    # Outside it.
    generation: int = 0
    backup: tuple | None = None
    next_data: int = 2
    page: frozenset = frozenset()
    erased: frozenset = frozenset()
    rollbacks: int = 0
    has_begun: bool = False
    has_twin: bool = False
    vote: tuple | None = None  # An undecided revive's row, and the time at which that becomes due.


class Rules(NamedTuple):
    by_row: bool = True  # Reviving removes the row, in the same command.
    spares_earlier: bool = False  # A first sketch: the collector skips deaths before the rollback.
    needs_row: bool = True
    checks_age: bool = True
    checks_at_commit: bool = True
    locks_floor: bool = True
    ratchets: bool = True
    checks_generation: bool = True
    bounds_restore: bool = True
    revives: bool = True  # Without this a rollback only undeletes.
    restores: bool = True
    floor_changes: bool = True
    last_data: int = 2


def horizon(s: State) -> int:
    """Rows queued before this time may be listed."""
    return max(s.final_before, s.now + 1 - s.floor)


def queue(s: State, kind: str) -> frozenset:
    return s.rows | {(kind, s.data, s.now, s.generation, not s.has_begun)}


def steps(s: State, rules: Rules) -> Iterator[tuple[str, State]]:
    # The rules without rows get every advantage: while they work, time and the tenant stand still.
    is_at_work = s.has_begun and s.rollbacks == 0
    if s.now < LAST_TIME and not is_at_work:
        yield "time passes", s._replace(now=s.now + 1)
    if s.place == "live" and not is_at_work and not s.vote:
        if s.next_data <= rules.last_data:
            yield "overwrite", s._replace(rows=queue(s, "data"), data=s.next_data, next_data=s.next_data + 1)
        yield "delete", s._replace(place="gone", rows=queue(s, "file"))
        yield "delete to the trash", s._replace(place="trash")
        yield "rm -r", s._replace(place="buried")
        yield "rename to another volume", s._replace(place="elsewhere")
    if s.place == "trash":
        yield "the trash expires", s._replace(place="buried")
        yield "undelete", s._replace(place="live")
    if s.place == "buried":
        yield "the reaper queues the row", s._replace(place="gone", rows=queue(s, "file"))
    for floor in FLOORS if rules.floor_changes else ():
        if floor != s.floor and not (s.vote and rules.locks_floor):
            yield f"floor {floor}", s._replace(floor=floor, final_before=horizon(s) if rules.ratchets else 0)

    # The collector lists, erases and forgets, and may pause or crash between any two.
    due = frozenset(row for row in s.rows if row[2] < horizon(s) and not (rules.spares_earlier and s.has_begun and row[4]))
    if due:
        yield "the collector lists", s._replace(page=due)
    contents = {row[1] for row in s.page}
    if not contents <= s.erased:
        yield "the collector erases", s._replace(erased=s.erased | contents)
    elif s.page:
        yield "the collector forgets", s._replace(page=frozenset(), rows=s.rows - s.page if s.page <= s.rows else s.rows)
    if s.page:
        yield "the collector crashes", s._replace(page=frozenset())

    if rules.restores and s.backup is None and s.generation == 0:
        yield "backup", s._replace(backup=s[:6])
    if s.backup and (not rules.bounds_restore or horizon(s) <= s.backup[0]):
        # The old collectors have been stopped, and their pages thrown away, as backup.md demands.
        yield "restore", State._make((*s.backup, *s[6:]))._replace(generation=1, backup=None, page=frozenset(), vote=None)

    if rules.revives:
        yield from rollback_steps(s, rules)


def rollback_steps(s: State, rules: Rules) -> Iterator[tuple[str, State]]:
    """The tool may send any of these at any time, so a wrong or stale diff is covered too."""
    if not rules.by_row:
        if not s.has_begun and horizon(s) <= 0:
            yield "a rollback begins", s._replace(has_begun=True)
        if s.has_begun and s.rollbacks == 0 and s.place == "live" and s.data != 1:
            yield "set_attr to the old data", s._replace(rows=queue(s, "data"), data=1, rollbacks=1)
        if s.has_begun and s.rollbacks == 0 and s.place == "gone" and s.data == 1:
            yield "the file is made again", s._replace(place="live", rollbacks=1)
        return
    if s.rollbacks == MOST_ROLLBACKS:
        return
    done = s._replace(rollbacks=s.rollbacks + 1, vote=None)
    if s.vote:
        row, due_at = s.vote
        yield "the revive aborts", s._replace(vote=None)
        if s.now < due_at or not (rules.checks_age and rules.checks_at_commit):
            if row[0] == "file":
                yield "revive the file", done._replace(place="live", data=row[1], rows=s.rows - {row}, has_twin=s.place != "gone")
            else:
                yield "revive the data", done._replace(data=row[1], rows=queue(s, "data") - {row})
        return
    for row in s.rows:
        kind, _, time, generation, _ = row
        if rules.checks_age and time < horizon(s) or rules.checks_generation and generation != s.generation:
            continue
        if kind == "file" or s.place == "live":
            yield "a revive is voted on", s._replace(vote=(row, time + s.floor))
    if not rules.needs_row and s.place in ("buried", "elsewhere"):
        yield "revive a file that has no row", done._replace(has_twin=True)


def fault(s: State, rules: Rules) -> str | None:
    if s.has_twin:
        return "two records have one ID"
    if s.place in ("live", "trash", "elsewhere") and s.data in s.erased:
        return "a live file's contents are erased"
    known = {row[1] for row in s.rows} | s.erased | ({s.data} if s.place != "gone" else set())
    if rules.by_row and s.generation == 0 and not known >= set(range(1, s.next_data)):
        return "contents leak"
    return None


def explore(rules: Rules) -> tuple[str | None, dict[State, tuple[str, State] | None]]:
    came_from: dict[State, tuple[str, State] | None] = {State(): None}
    waiting = deque([State()])
    while waiting:
        s = waiting.popleft()
        if why := fault(s, rules):
            run = []
            while link := came_from[s]:
                step, s = link
                run.append(step)
            return f"{why}: {', '.join(reversed(run))}", came_from
        for step, after in steps(s, rules):
            if after not in came_from:
                came_from[after] = step, s
                waiting.append(after)
    return None, came_from


PLAIN = Rules(by_row=False, restores=False, floor_changes=False)
NAIVE = {
    "plain writes": PLAIN,
    "the collector skips earlier deaths": PLAIN._replace(spares_earlier=True),
    "a row is cancelled only if it is there": Rules(needs_row=False),
    "a row of any age is revived": Rules(checks_age=False),
    "the age is judged only at the vote": Rules(checks_at_commit=False),
    "the floor may fall during a revive": Rules(locks_floor=False),
    "raising the floor takes rows back": Rules(ratchets=False),
    "a row from before a restore is revived": Rules(checks_generation=False),
    "a moment older than the floor is restored": Rules(bounds_restore=False),
}
SAFE = {
    "undelete alone": Rules(revives=False),
    "floor and revive, with two overwrites": Rules(restores=False, last_data=3),
    "floor and revive, with a restore": Rules(),
}

if __name__ == "__main__":
    for name, rules in (NAIVE | SAFE).items():
        bad, states = explore(rules)
        print(f"{name} ({len(states):,} states)\n    {bad or 'no bad run'}", flush=True)
        assert (bad is None) == (name in SAFE)
    taken = {it[0] for it in states.values() if it}
    assert {"revive the file", "revive the data", "restore", "the collector forgets"} <= taken
