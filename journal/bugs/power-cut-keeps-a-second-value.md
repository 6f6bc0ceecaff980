# power-cut-keeps-a-second-value

It was a part of [running-machine-is-resumed](running-machine-is-resumed.md), whose proof [does not cover it](../limits-of-the-fault-model.md#a-reverted-machine).

**How it shows.** A machine with the leader, a proxy and acceptor A is reverted. A stores a [second value](reverted-leader-poisons-its-acceptor.md) for a chosen slot, in the same ballot. The power then fails.
All three acceptors take part in the election, and B and C have the true value. A becomes a voter with its own, and can give it to a replica.

**Cause.** Only a voter's vote replaces an unchecked one, and after a power cut there is no voter. Between restarted disks, a survey keeps the first holder of a ballot, and an acceptor that catches up keeps its own vote.

**Fix.** The ballot names its leader, and the membership says which acceptors share that leader's machine. Only those can have a second value that the rule for late proposals did not stop.
Such a vote is *doubted* while its holder is no voter.

1. Between equal ballots, a survey takes a holder that is not doubted.
2. An acceptor whose own unchecked vote is doubted compares it with that holder's, as it does with a voter's.
3. Another column may have chosen the slot, so that nobody else in A's column has a vote. So an acceptor that would keep or copy a doubted vote first asks the other columns, and takes their vote if it is of that ballot or a later one.

No message changes, since any acceptor answers a request for a listing. Without a revert, the rules only change from whom a vote is copied, or copy a higher one, and both are always safe.

**What was rejected.**

- *Deleting a doubted vote that nobody else has.* Without any revert it is the last copy of a chosen value, if B's disk is old.
- *Naming the other columns' acceptors in `Admit`.* That was the first design. It needs a new format, and the acceptor would copy all their votes.
- *Waiting until every other column has enough voters, or has answered in full.* After a zone is lost and the power is cut, each column has a dead acceptor and two that were vouched for. Each would wait for the other for ever.
  So the question ends after one silence, and a plain power cut still recovers if the columns cannot reach each other.
- *Insisting on a vote once another column has listed it.* That was the first version. An independent review let listings pass between the columns but not votes, as a link that drops large packets would, and a column then stayed out for good.
  An attempt that follows a failed one now does without the other columns. The review also ran 399 random scripts of power cuts with no revert, of which 250 fetched from another column, and none lost a write.

**What remains.** If no holder of the true value answers, the second value stays. That is the limit of every revert: the machine meets only peers that cannot tell.
A machine whose nodes have different hosts in the membership is known as one only once the leader has found its aliases.

**Cost.** After a power cut, the acceptors on the leader's machine fetch and compare their votes above the committed slot, as they do after any other restart. A vote that only that machine has costs one listing from each other column, or one timeout if a column is silent.

**Tests.** Three scripts in `reverting.rs`, each of which fails without the fix. The simulator's `--reverts` ends some runs with a power cut of every node, but 120 of its seeds did not show the bug. The model's `reverted-leader-power-cut-3x1q2` now includes a revert that nobody notices, and fails without
`LeadersMachineComesLast`. The model does not have the third rule.
