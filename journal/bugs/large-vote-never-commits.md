# A rename with many routes never committed on many shards

**How it showed.** On 16 shards, a directory with 3,200 split directories below it was renamed to another volume. That is within
every limit, but it gave `unknown` every time, and held up the writes below it.

**Cause.** The vote with the routes was copied for each shard that had a participant. A record whose copies pass 8 MiB was dropped, so the
transaction timed out.

**Fix.** The routes travel in a [payload](burst-of-renames-overruns-the-memory-limit.md) that is private to the new home. The other shards get the vote
without it, and with its length, so that all count the same against the limits on votes. The entries of a small directory travel in the same way, to the target's owner.

A refusal by the replica that drops the vote would not have been a definite error. The same command may be in the log twice, and the second could commit.

**Tests.** `a_rename_with_the_most_routes_commits_on_many_shards`, and the case of the same name. The namespace's own tests now
withhold every private part from the other participants.

**Cost.** One more trip through the log, and a new record, `Addressed::PartlyPrivateVote`. The log carries the routes once, and not once for each shard.
