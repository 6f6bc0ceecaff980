# A slow log keeps a large rename from committing (open)

**How it showed.** An independent review slowed the acceptors' syncs, and renamed directories of 500 files between two volumes.
With syncs of 700 ms, three of four ended as `unknown` after 15 s. With 400 ms they all succeed, in 2 to 9 s. They took 2 to 3 s before renames were paced.

**Cause.** A transaction is aborted unless its last vote is submitted within a second. A paced rename has three votes in turn: the first ones, the target's reservation, and
[the payload](burst-of-votes-overruns-the-memory-limit.md). So two trips must fit in that second, and one for a paced range transfer. Replicas look for timeouts
only now and then, so some attempts get through all the same.

**Why it is open.** A timeout that grows with the trips would break promise D11, that a transaction holds up other writes for at most a second.
Asking for the reservation and the payload in one turn would save a trip, but a tally can ask only one participant at a time. Neither has been tried.

**Test.** `a_large_rename_commits_however_slow_the_log_is`, which is expected to fail.
