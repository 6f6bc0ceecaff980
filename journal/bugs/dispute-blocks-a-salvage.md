# dispute-blocks-a-salvage

**Found by** an independent test of the operator's tools.

**How it showed.** A shard's two replicas were in a dispute, and the acceptors were lost. `backup --from-replicas --without` the wrong one refused the right one, and `member remove` needs the acceptors.

**Cause.** A replica that has diverged answers no backup, and reports that nothing is on its disk.

**Fix.** The operator can take its side, also if it was outvoted. At first doing without all its peers meant that, which [was a mistake](salvage-takes-an-outvoted-replica.md). The salvage then sends `Question::DespiteDivergence`, which opens the replica's files to that one connection.
Its verdict stays. Opening them to every caller was rejected: an ordinary backup could then have gone on copying from a replica that had just been found wrong.

**Test.** `a_replica_that_was_outvoted_is_copied_only_if_the_operator_trusts_it`, and the fault case of this name.

**Cost.** One new question and answer, between a command and a replica. A replica of release 0.2 does not know it, so the salvage fails as before until that has been upgraded.
