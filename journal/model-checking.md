# Model checking, and the old disk that crossed an epoch

`crates/testing/model` is one stateright model of elections, voting, reads, rejoining and a change of grid,
which calls the real `Grid` for its quorums. It checks that a slot has one value, that a watermark
covers what was chosen before the read, and that a read quorum's highest vote is the chosen value.

    cargo test -p gridlog-model                          # the quick and the weakened cases
    cargo run --release -p gridlog-model -- --large      # all, printing each counterexample

## The bug

It was found by reading the acceptor in order to model it, and the checker then confirmed it in 28
steps. An acceptor that kept its seat in a new grid stayed a voter if it was one in the old epoch:

1. The grid changes from A, B to A, C, with `Q = 2`. A and C enter the new epoch and choose a value.
   B has not heard of the change.
2. A's disk is rolled back to the old epoch. A leader of that epoch admits it, and it copies from B.
   It is a voter again, rightly, in the old epoch.
3. A learns of the new epoch and keeps its standing. It is a read quorum by itself, and has forgotten
   an acknowledged write.

One old disk was enough. Now the membership entry names the run of each acceptor that its leader had
heard from, and any other run enters the epoch as a witness (f06fd5f). `without KeeperIsNamed` is the
protocol as it was.

The model also needed the bound on bad disks to be stated exactly: fewer than `Q` in each column of the old
grid and of the new, where a disk is bad for an epoch until it has been a voter in that epoch or a later one.

## Keeping it small

- There is no network. A reply is recorded when it is given, and its receiver may act at any later time.
- Runs have no numbers. A restart takes the acceptor out of every set that meant its old run.
- A probe is one step. A report counts only if nothing has changed by the prepare, so nothing is lost
  by that. But it builds in the rule that reports are fixed before the first prepare, and so cannot
  show that this rule is needed.
- Ballots are fixed in advance and tried in any order, which covers any choice of rounds.

It is a model of the design and not of the code. It leaves out trimming, unsynced writes, liveness,
more than three epochs, and the new grid's second vote on its own entry. An old disk is either as it was
formatted, or lacks only its latest promise.

## What was exhausted

No promise is broken in any of these. Shapes are rows, columns and `Q`; `cases.rs` has the bounds. Each
case must also reach a recovered value, a finished rejoin and a value in the new epoch, where it allows them.

| Quick | States | Large | States |
| --- | --- | --- | --- |
| voting-3x1q2 | 239,764 | voting-3x2q2 | 2,991,168 |
| voting-2x2q2 | 31,111 | voting-2x3q2 | 3,088,821 |
| holes-3x1q2 | 276,916 | holes-2x2q2 | 8,045,798 |
| reads-2x2q2 | 81,532 | three-ballots-2x2q2 | 6,060,416 |
| rejoin-3x1q2 | 930,523 | three-ballots-two-faults-2x1q2 | 8,198,514 |
| rejoin-2x1q2 | 167,293 | three-ballots-two-disks-3x1q2 | 27,736,276 |
| rejoin-2x2q2 | 784,423 | two-faults-3x1q2 | 19,597,350 |
| replace-3x1q2 | 1,020,029 | two-disks-3x1q3 | 1,852,254 |
| replace-2x1q2 | 251,105 | two-disks-2x2q2 | 16,456,824 |
| merge-1x2q1 | 452,320 | two-disks-4x1q3 | 27,978,905 |
| | | grow-2x1q2-to-3x1q2 | 2,634,164 |
| | | split-2x1q2-to-2x2q2 | 14,953,528 |

Sixteen defences are taken out in turn, and each time the checker finds a counterexample, within
220,000 states.

## What was too large

Replacing an acceptor of three, with two ballots in the old epoch, an old disk and reads, did not
finish: breadth first it filled 24 GB, and depth first it was stopped after 450 s on ten threads, with
nothing found. That is the bug above on three rows, so **the fix is exhausted only on two rows**.
Without the fix, a 60 s search on three rows did not reach the bug either.

Six other cases were cut down after 200 s or 12 GB: reads on six acceptors (two cases) and on four rows, three faults
on three rows, three ballots with `Q = 3`, and two ballots in a grown grid. Symmetry between the
acceptors of a column is not used yet, and is the obvious next reduction.

## Second processes

[Fencing replaced acceptors](bugs/replaced-host-wakes.md) added a second model, `replacement`, whose cases are named `twin`. The main model still has one process for each seat and no rosters. Its reads use
the smaller quorum that is enough there, which covers the real one.

## The short path

[The short write path](short-write-path.md) added nine cases, named `short-`, and six defences. Counting announced votes on the
grid of another epoch takes 780,000 states to go wrong, and needs a new grid with a smaller quorum.

## Shrinking and growing

[Healing](healing.md) added a third epoch, and the cases named `shrink` and `grow`.
