# forget-ends-waiting-followers

**Found by** an independent test of the fix of [deleted-streams-fill-a-shard-for-good](deleted-streams-fill-a-shard-for-good.md), which caused it.

**How it showed.** A follower waited for a stream that had never existed. After `stream forget` it ended with `not_found`, and never got the first record.

**Cause.** The follower saw the name end at 0, and then at the partition's floor. It would see the same if the stream had been made, deleted and forgotten between two polls.

**Fix.** From format 5, a partition keeps the log position of its last delete. A follower asks with `Op::Follow`, is told that position while its stream is absent, and sends it with its next poll.
If it is unchanged, no records have been deleted meanwhile, so the follower moves up to the floor. A gateway passes the new position on as an empty page.

Simply going on was rejected, since it can skip records in silence.

**Where it stops.** A follower still gets the error if a stream of its partition was deleted, and a `forget` ran, both between two of its polls. So does one that comes back with
only a position after a `forget`, as [a gateway's caller did](forget-ends-gateway-followers.md) if the `forget` fell between two of its reads. The cluster then cannot tell whether records were missed.

**Test.** The fault case of this name, and `a_waiting_follower_passes_over_a_floor_only_if_it_has_missed_nothing`.

**Cost.** 16 bytes for each partition in memory, and up to 8 in its checkpoint.

## Deletes of other streams

From format 7, a partition also keeps a hash of the name in each of its last 8 deletes, with the position of the delete before it. A follower goes on if none of those since its last poll has its own name.
It still gets the error after more deletes than that in one of the 65,536 partitions between two polls, or if it comes back with only a position. Nothing bounded can tell then, and going on could skip records.

**Test.** `from_format_7_deletes_of_other_streams_do_not_end_a_waiting_follower`.

**Cost.** Up to 128 bytes for each partition that has had deletes, which no account counts.
