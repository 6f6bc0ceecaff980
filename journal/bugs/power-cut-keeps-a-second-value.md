# power-cut-keeps-a-second-value

This bug is open. It was a part of [running-machine-is-resumed](running-machine-is-resumed.md), whose proof [does not cover it](../limits-of-the-fault-model.md#a-reverted-machine).

**How it shows.** A machine with the leader, a proxy and acceptor A is reverted. A stores a [second value](reverted-leader-poisons-its-acceptor.md) for a chosen slot, in the same ballot. The power then fails.
All three acceptors take part in the election, and B and C have the true value. A becomes a voter with its own, and can give it to a replica.

**Cause.** Only a voter's vote replaces an unchecked one, and after a power cut there is no voter. Between restarted disks, a survey keeps the first holder of a ballot, and an acceptor that catches up keeps its own vote.

**A fix, not yet built.** The ballot names its leader, and the membership says which acceptors share that leader's machine. Only those can have a second value that the rule for late proposals did not stop.

1. Between restarted disks with equal ballots, a survey takes a holder on another machine than the ballot's leader.
2. An acceptor on that machine compares its unchecked vote with that holder's, as it does with a voter's.
3. Another column may have chosen the slot, so that nobody else in A's column has a vote. A must not just delete its vote: without any revert, it is the last copy if B's disk is old.
   So a column without voters must also survey the other columns, for votes of the same ballot. Today `Admit` names only sources of its own column.

The first two change no message, and no value in a run without a revert. The third changes what `Admit` means, so it needs a new log format. All need the model checker, whose case `too-many-unnoticed-revert-and-power-cut-3x1q2` should then pass.

**Test.** `a_rebooted_acceptor_takes_the_true_value_after_a_power_cut_too` is expected to fail. It covers one column only.
