# A replaced acceptor wakes, and votes beside its successor

## How it showed

One host of three froze. A new machine took its name and started with an empty folder, as
[the manual](../../docs/changing.md#replacing-a-machine) says. The network then split, with the new machine and one peer on
one side, and the old machine and the other peer on the other. When the old machine woke, both sides served. Reads missed
acknowledged files, both sides acknowledged writes, and one of those writes was gone after the network had healed.

## The cause

An acceptor stayed a voter until its process ended, and nobody recorded that a later process had been admitted to its seat.
Quorums counted seats. So one seat was counted in two quorums that had no process in common.

## The fix

Each ballot lists one incarnation (one run of a process) for each seat. An incarnation's **name** is the ballot that first
listed it, and a **roster** maps seats to names. Rosters merge by the highest name. An incarnation holds its name, and the ballot
that it is **enrolled** in, in memory only. To **demote** it is to clear both, stop its catching up, and take away its vote.

1. **Probe.** A report carries the incarnation's name and its stored roster. The candidate merges the names that
   were given [in this epoch](name-outlives-its-epoch.md) with the membership's roster. An incarnation whose name is not its seat's entry is named after the new ballot, and is not believed as a voter.
2. **Prepare** carries the whole roster. An incarnation that promises stores the roster and is enrolled. If its entry is a new
   name, it first demotes itself.
3. **Admit** is obeyed only by an incarnation whose name is no higher than the admitting ballot.
4. **Enrol** is for voters that missed the election. A leader that has won sends its ballot and roster to all acceptors, again and
   again. It is refused below the promise. An incarnation that the roster lists promises, stores the roster and is enrolled. Any other
   demotes itself.
5. **A voter votes only in the ballot that it is enrolled in.**
6. **Watermarks and voters' listings carry that ballot, and a read quorum is of one ballot.** It has `R - Q + 1` of every column, and
   now also `Q` of some column. An acceptor that copies votes for a new grid needs such a quorum too. If it has a seat already, it must
   be enrolled in the same ballot, since it brings its own column's votes along.
7. **A change of membership carries the roster of the ballot that proposed it.** An incarnation that copied votes for the change is named
   after round 0 of the new epoch. One that the roster lists is enrolled in that round, and any other demotes itself.
8. **An election needs `Q` voters in some column, or else all the acceptors of most columns,** where the first column breaks a tie. As before, it
   also needs `R - Q + 1` voters or all the acceptors of each column.

A node that asks the acceptors which log they are in applies rule 1 to their answers too. Seed 8006798 showed that it could otherwise leave a log that had just begun.

No rule uses a clock. The code is in `roster.rs`, `grid.rs`, `acceptor/enrolment.rs` and `leader/election.rs` of `crates/log/protocol`.

### Why it is safe

Call a seat *bad* while it has a bad disk or two live processes. A column may have `Q - 1` bad seats, so any `Q` seats of a column include a good one.
Say that a ballot has *won* once an election quorum has promised it. A read quorum of one ballot is such a quorum too.

**A name belongs to one incarnation.** A ballot's `Prepare` gives the name only to the incarnation that it probed, and a change gives it only to
the one that reported the copy. No name is ever read from a disk. So by rules 5 and 6 every quorum of a ballot, whether it writes or reads, is drawn
from the incarnations of one roster. An incarnation is a voter only if a ballot that won has admitted it under its present name.

**If `b < m` have both won, `m` has found the roster of `b`.** An acceptor promises only if it has promised nothing since its report. So a good seat, or
one incarnation, that promised both gave `m` that roster. Use induction on `m`, and then on `b`. By rule 8 there are two cases.

- Neither has `Q` voters in a column. Each then has most columns in full, so they share a full column, and it has a good seat.
- One has `Q` voters in a column. If the other has that column in full, they share a good seat. If not, it has `R - Q + 1` voters there, and some
  seat is a voter for both: incarnation `x` for `b`, and `y` for `m`. Suppose that they differ. The ballot that admitted `x` is below `b`, so `m` has found
  its roster, and by rule 1 `y` has the later name. The ballot `c` that admitted `y` cannot be below `b`, or `b` would have found that name and not believed `x`.
  So `b < c < m`. Then `c` found the roster of `b`, `y` stored it when it promised `c`, and `y` gave it to `m`.

**So `m` finds every value that `b` chose.** That value has `Q` votes in one column. If `m` has the column in full, it has a good seat among those. Otherwise one of
its voters sits in one of those seats. Since `m` knows the roster of `b`, that voter either cast the vote, or was admitted by a ballot between the two and copied
what that ballot found.

**A read in `b` misses nothing.** Its quorum has won `b`, so it holds what lower ballots chose, by the paragraph above, and it meets every write quorum of `b` itself.
Had a higher ballot `m` won before the read began, follow the cases above to the lowest such ballot. It shares a good seat or an incarnation with the read quorum, which has
then promised `m`, and no longer answers in `b`.

**Across a change,** every slot before the entry was chosen in the proposing ballot or below it. So the incarnations of that ballot's roster lack
nothing that their seats must hold, and they are the only ones that enter the epoch as voters, beside those that have copied.

Two live processes that both reach the leader take the seat from each other in turn. That costs elections, and is safe. An incarnation does not
exit when it learns of a later name, because a candidate that then loses can cause one.

### Two simpler fixes that are not safe

The first idea was to send the roster with every answer, and to discount an answer if another in the same quorum knows of a later incarnation.
That holds with one old process. But one host of a 2 × 2 grid has a whole row, which used to be a read quorum. When that host is replaced, its two old
processes answer a read alone, and neither knows better. This is why a read quorum must now contain a write quorum.

The second was rules 1 to 7 alone. A model had exhausted it, but a replaced row only with two ballots. Seed 43 of the simulator's new fault
broke it with three: see [two-elections-share-no-process](two-elections-share-no-process.md). That added rule 8.

## What no protocol survives

In each case two histories look the same to every node that must act, and they call for different answers. No protocol without clocks can tell them apart.

- **Second processes on copies of `Q` disks of a column.** Together with the other acceptors they see exactly what they would see after a power
  cut, so they must recover and accept writes. The `Q` old processes see only a partition, in which they are a quorum. With `Q` = 1 one copy is enough.
- **An old process and a bad disk, `Q` in all.** On 2 × 1 with `Q` = 2, replace one acceptor, write, and then empty the other's disk. The old process and
  the emptied peer see what they would if nothing had been replaced or written, and there they must recover. So **an old process counts as a bad disk until it is dead.**
- **A machine that is resumed from a snapshot with its memory.** It has the name that it had. To a peer that missed what it did after the snapshot, it has
  only paused, and a pause must not cost a voter its vote.
- **`vouch` or `trust_disks` for a seat that has two processes.** The word says that a disk lacks nothing that its seat has voted for. Of two disks, one does. A word that was true when it was given
  [does not cover a later process](vouch-outlives-its-seat.md).

## The tests

- The scripts in `crates/log/protocol/tests/scripts/replaced.rs` run real hosts with old processes beside them: on 3 × 1, with a whole row of 2 × 2, with `Q = R`, and with
  acceptors that copy votes for a change.
- The simulator's fault `Replace` moves a node to an empty or copied disk, and splits the network between its two processes again and again. `gridlog-sim --replacements` runs
  that fault alone. Its oracle holds a process to what its seat helped to choose. For a seat that has had two processes, that now means in the ballots up to the one that it speaks for.
- `crates/testing/model/src/replacement` exhausts small grids, finds a broken promise without each of 16 rules, and finds the first two cases of the section above.
- The planted bugs under "Replaced processes" in `tools/mutants/bugs/` each take out one rule.

With the planted bug `no-rosters`, nine scripts failed, and so did all of the first 90 seeds of `--replacements`, four of them on agreement. With the fix, 3,000 such seeds passed. On real processes, the read beside
the old machine is now refused, so is the write, and no acknowledged file is missing afterwards.

The model does not exhaust everything. With two old processes and two elections it fits only if the elections take turns and one ballot gets votes: 1,819,031 states for a row of 2 × 2, and 3,892,515 for 4 × 1. Without
those limits the first was stopped after 15 minutes, with nothing found. So rule 8 rests mostly on the argument and the simulator. The model also leaves out several slots, trimming, unsynced writes and reshaping.

## The cost

- **Reads on some grids.** Where `2Q <= R + 1`, as with any majority of an odd number of rows, quorums keep their size. Elsewhere reads need a write quorum too. On
  2 × 2 they ask three acceptors of four, and survive the loss of any one but no longer of a row. With one column and `Q = R` they ask all. Fewer
  cannot do, since all of those might be old processes.
- **Elections on those same grids** need more when no column has `Q` voters. On 2 × 2 that takes two faults at once.
- **A voter that the leader has not reached since the last election** neither votes nor counts towards reads. An election that stops half way can stop reads until the next.
- **Messages.** The leader sends each acceptor a roster 20 times a second by default. Speed was not measured.
- **Formats.** Reports, `Prepare`, watermarks and listings have new fields, and `Enrol` is new. The vote log has a new record. A membership has a roster, so
  the log's format is version 3. Backups of version 2 still restore.

A cluster still recovers from a power cut unaided.
