# Votes on very deep paths took many times what the ledger counted

**How it showed.** [Votes that are not paced](burst-of-votes-overruns-the-memory-limit.md) were argued to be within a constant factor of their transaction's footprint. A test measured that factor.
It created files below 2,000 nested split directories that all had quotas. Each transaction counted for 12 KB, and its votes took about 85 KB. One tenant's took 27 MB on a shard
whose pool and allowance came to 12 MiB. Their reservations, which no figure includes, came on top.

On real processes, eight such tenants and a shard that kept pausing took a half-empty replica to 133 MiB of a stated 192. So the process was never seen to pass its bound.

**Cause.** A vote that asks for escrow, the vote that grants it and the reservations of both have a few numbers for each split directory on the path. A name may take only two bytes of the command.

**Fix.** A participant now also counts for 160 bytes for each name in the command beyond the sixteenth. The ledger cannot read a command, and votes come too late to refuse it, so
the state machine says this, in `StateMachine::extra_footprint`. The extra bytes never make a transaction too large to run alone.

**Test.** `the_largest_unpaced_votes_are_bounded_with_the_footprints_of_their_transactions`, and the planted bug `deep-paths-count-as-short`.

**Cost.** Every lane counts the slashes in each transaction's command. Fewer transactions on very deep paths run at once: about a dozen at a depth of 2,000 under a limit of 64 MiB.
A journal of format 2 is replayed without the ledger, as before.
