# A reverted leader leaves wrong votes on its own machine

It is what the fix of [`running-machine-is-resumed`](running-machine-is-resumed.md) missed.

**How it showed.** An independent test of the votes reverted an emulated machine that had the leader, a proxy and an acceptor, and kept its network down
for 2 s. All three nodes then found out, and started again. A replica that had been stopped caught up from that acceptor, and served about 100
acknowledged files with other IDs. The replicas then found that they differed. It showed in 3 runs of 3 with `patience_ms = 500`, in 1 of 6 at the default, and not with a pause in place of the revert.
[The script](tests/reverted-leader-poisons-its-acceptor.py) needs QEMU, so it is not in the fault suite.

**Cause.** Before any peer's echo arrives, the three nodes talk over connections that were reverted with them. The leader gives out
the same slots again in the same ballot, with other values, and the acceptor stores those votes. We had taken such a disk for merely old. But catching up
skips a slot that has a vote of the same ballot, and downloads and elections take equal ballots for equal values.

## The fix

The second value can be in three places, and each has its rule. All begin with format 5.

**On an acceptor that finds out.** It renames its vote log to `reverted-votes` before it starts again, and so has an empty disk. Marking it lost would have kept the votes.
Nobody can vouch for an empty disk, `trust_disks` does not believe it, and `health` no longer suggests either. The files are deleted once it votes again.

**On an acceptor that is rebooted first.** Nothing tells it of the revert. But a reverted leader cannot commit what it gives out, so every wrong vote lies above the disk's committed slot.
After any start those votes are *unchecked*, and the committed slot on disk stays below them.

- A survey takes the votes of an acceptor that is no voter only if its column has fewer than `R - Q + 1` voters, and never against a voter's of the same ballot.
- Catching up fetches the voters' votes for those slots again. With `R - Q + 1` voters it also retracts those that they lack, since another column may have chosen the slot. A spare that takes a seat does the same.
- An acceptor that is asked in place of a late holder leaves its unchecked votes out.

This is safe because `R - Q + 1` voters that have promised the ballot hold every value that their column can have chosen below it. The acceptor ends as an empty disk would.
A vote for a change of membership is never ignored or retracted, since it may be the only sign that [a grid has ended](retired-grid-refills-a-chosen-slot.md).

**On its way to sound acceptors.** The nodes of one machine find out seconds apart, so a proxy that has started again may still obey the reverted leader. A script showed that sound acceptors then acknowledged its proposals:
one that had a vote of that ballot answered without comparing, and another column had no vote at all. Now a proposal is *late* if its committed slot is below what the acceptor knew 50 to 100 ms ago.
The acceptor holds it, and asks the leader whether it has committed that far. A reverted leader has not, and the question comes behind an echo that ends it. An acceptor also refuses a value that differs from its vote
in the same ballot, if that vote is among the latest, which it keeps in memory.

## What was rejected

- **A digest in each vote's header.** It shows that two votes differ, but not which is right, and says nothing where another column has the true one.
- **Fetching the whole log again after each restart.** That is gigabytes while a replica is down, and a full disk has no room for it.
- **Refusing late proposals.** A large value on a thin link is late too, and would never be chosen.
- **A lease for the leader.** Its clock is reverted with it.

## Tests

The scripts in `crates/log/protocol/tests/scripts/reverting.rs` need no virtual machine. The fault case `reverted-acceptor-stays-a-voter` now also demands an empty disk and a refused `vouch`.
The model's cases `reverted-leader-*` fail without `RevertEmptiesDisk`, `VotersComeFirst`, `RejoinRetracts` or `LateProposalNeedsLeader`, and plain restarts lose a write without `RetractionNeedsVoters`.
The model has one slot, so it takes every vote for unchecked, and assumes that a reverted leader's proposal is late.

## Cost

A restarted acceptor fetches again the slots above its disk's committed one, which trails by up to 256, and [stores those that differ](restarted-acceptor-copies-a-full-log-twice.md).
A late proposal waits for a round trip to the leader, and gets no vote from an acceptor that is cut from the leader.
If `Q` acceptors of a column find that they were reverted, the cluster now stops, where it went on without their later votes. Format 5 has three more messages and one more record.

## What remains

It is listed with [running-machine-is-resumed](running-machine-is-resumed.md#what-remains).
