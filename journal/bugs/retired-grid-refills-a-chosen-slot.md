# A retired grid fills a chosen slot anew

## How it showed

First as seed 3017562 of the simulator, and then in scripts. Two acceptors chose a write, and the grid was later retired. They came back with an old and an empty disk, cut off with a leader, a proxy, a replica
that lagged, and a third acceptor that still had its vote for the change. The election found the change, but first gave the write's slot to a no-op. The replica applied it, and a read later missed the write.

## The cause

A retired grid may have any number of bad disks, since nothing depends on it. But its leader treated a slot without a vote as a hole, even below a change that it had found. There were two more ways to the same end:

- The highest vote that was left for a slot might have lost. The leader would recover it, or a replica would fetch it to fill a gap.
- That losing vote might be for an earlier change, which the leader would then make.

## The fix

A leader proposes a change only once all earlier slots are chosen. So a vote for a change proves that they are, whether or not the change was chosen.

- A new leader takes all slots before the *last* change that it finds as committed, and proposes nothing for them.
- An acceptor's listing counts in no read quorum while it has a vote for a change above its committed slot. An epoch never commits its own last slot, so such a vote may have ended the epoch.
  Leaders send the committed slot with `Enrol`, so a vote that has lost stops counting as soon as the log moves on.

The second rule is enough because every read quorum of a retired grid has such an acceptor. Its ballot was won with the promise of an acceptor that remembers the change, in the column that chose it. Each voter in one of the `Q`
seats that chose the change has either kept its vote, or copied it when it was admitted. If no acceptor of that column remembers, the grid [comes back to life](past-grid-comes-back.md), which is another matter.

The guarantees no longer say that a replica may apply the wrong value after a change that two columns chose.

## The tests

The scripts in `crates/log/protocol/tests/scripts/retired.rs`. Without the first rule, three of them fail with replicas that disagree. Without the second, so does `a_replica_does_not_fetch_a_losing_vote_from_a_retired_grid`.

The simulator required every voter of a retired grid to hold all that it had helped to choose, which is how it found the seed. A column that has had `Q` bad disks since it was retired now has to hold only the change. Every value
that is chosen or applied is still compared with the true log.

## The cost

A replica cannot fill a gap from the acceptors between the vote for a change and its taking effect, which is usually one round trip.
