# A replaced acceptor wakes, and votes beside its successor

## How it showed

One host of three froze. A new machine took its name and started with an empty folder, as
[the manual](../../docs/operating.md#replacing-a-machine) says. The network then split, with the new machine and one peer on
one side, and the old machine and the other peer on the other. When the old machine woke, both sides served. Reads missed
acknowledged files, both sides acknowledged writes, and one of those writes was gone after the network had healed.

## The cause

An acceptor stayed a voter until its process ended, and nobody recorded that a later process had been admitted to its seat.
Quorums counted seats. So one seat was counted in two quorums that had no process in common.

## The fix

Each ballot lists one incarnation (one run of a process) for each seat. An incarnation's **name** is the ballot that first
listed it, and a **roster** maps seats to names. Rosters merge by the highest name. An incarnation holds its name, and the ballot
that it is **enrolled** in, in memory only. To **demote** it is to clear both, stop its catching up, and take away its vote.

1. **Probe.** A report carries the incarnation's name and its stored roster. The candidate merges all the rosters with the
   membership's. An incarnation whose name is not its seat's entry is named after the new ballot, and is not believed as a voter.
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

No rule uses a clock. The code is in `roster.rs`, `acceptor/enrolment.rs` and `leader/election.rs` of `crates/protocol`.

### Why it is safe

Call a seat *bad* while it has a bad disk or two live processes. A column may have `Q - 1` bad seats.

**A name belongs to one incarnation.** A ballot's `Prepare` gives the name only to the incarnation that it probed, and a change gives it only to
the one that reported the copy. No name is ever read from a disk. So by rules 5 and 6 every quorum of a ballot `b`, whether it writes or reads, is drawn
from the incarnations of one roster. Each such quorum has `Q` seats of one column.

**The next winner meets that quorum in one incarnation.** Let `m` be the first ballot above `b` that wins. In that column `m` has the promises of
either `R - Q + 1` voters or all `R` seats.

- The voters share a seat with the `Q`. Ballot `b` has won, or its read quorum would have sufficed to win, so `m` has found its roster by the
  same argument. By rule 1 only the incarnation that `b` listed then counts as a voter in that seat.
- If all seats promised, one of the `Q` is good. It has had one process at a time, on a disk that forgot nothing.

Either way, what spoke for `b` in that seat did so before the seat promised `m`. So `m` finds every value that `b` chose, and a read that
`b`'s quorum answered began before anything was chosen above `b`. The same seat gives `m` the roster of `b`. By induction, an incarnation that
has been replaced counts again only by taking a new name, being admitted, and copying its column's votes, as after a restart.

**Across a change,** every slot before the entry was chosen in the proposing ballot or below it. So the incarnations of that ballot's roster lack
nothing that their seats must hold, and they are the only ones that enter the epoch as voters, beside those that have copied.

Two live processes that both reach the leader take the seat from each other in turn. That costs elections, and is safe. An incarnation does not
exit when it learns of a later name, because a candidate that then loses can cause one.

### A simpler fix that is not safe

The first idea was to send the roster with every answer, and to discount an answer if another in the same quorum knows of a later incarnation.
That holds with one old process. But one host of a 2 × 2 grid has a whole row, which used to be a read quorum. When that host is replaced, its two old
processes answer a read alone, and neither knows better. This is why a read quorum must now contain a write quorum.

## What no protocol survives

In each case two histories look the same to every node that must act, and they call for different answers. No protocol without clocks can tell them apart.

- **Second processes on copies of `Q` disks of a column.** Together with the other acceptors they see exactly what they would see after a power
  cut, so they must recover and accept writes. The `Q` old processes see only a partition, in which they are a quorum. With `Q` = 1 one copy is enough.
- **An old process and a bad disk, `Q` in all.** On 2 × 1 with `Q` = 2, replace one acceptor, write, and then empty the other's disk. The old process and
  the emptied peer see what they would if nothing had been replaced or written, and there they must recover. So **an old process counts as a bad disk until it is dead.**
- **A machine that is resumed from a snapshot with its memory.** It has the name that it had. To a peer that missed what it did after the snapshot, it has
  only paused, and a pause must not cost a voter its vote.
- **`vouch` or `trust_disks` for the old machine's disk.** The word says that the disk lacks nothing that its seat voted for, and that is then false.

## The tests

TESTS

## The cost

- **Reads on some grids.** Where `2Q <= R + 1`, as with any majority of an odd number of rows, quorums keep their size. Elsewhere reads need a write quorum too. On
  2 × 2 they ask three acceptors of four, and survive the loss of any one but no longer of a row. With one column and `Q = R` they ask all. Fewer
  cannot do, since all of those might be old processes.
- **A voter that the leader has not reached since the last election** neither votes nor counts towards reads. An election that stops half way can stop reads until the next.
- **Messages.** The leader sends each acceptor a roster 20 times a second by default. Speed was not measured.
- **Formats.** Reports, `Prepare`, watermarks and listings have new fields, and `Enrol` is new. The vote log has a new record. A membership has a roster, so
  the log's format is version 3. Backups of version 2 still restore.

Elections need what they needed, so a cluster still recovers from a power cut unaided.
