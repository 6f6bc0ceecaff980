# replicas-not-compared-at-the-peak

**Found by** [the runs at full size](../proving-it-at-scale.md). After each, some shard had too few replicas that were up to date. On a lossy network, each survey missed some nodes.

**How it showed on one machine.** [A script](tests/verify-misses-a-lagging-replica.py) keeps one of two replicas over 20 s behind, under 100,000 requests a second. `verify` said "not compared" at the end of its 100 s.

**Causes.**

- A replica reports its last 64 digests, which cover about 16 s. One that lags by more has no slot in common with its peers, however long `verify` waits.
- Each survey was judged alone, so one survey had to find every shard ready.
- A replica that took over a second to answer counted as down. If that left one in its shard, `verify` failed at once.

**Fix.** `verify` remembers the digests that it has seen, and the shards that have agreed. It goes on surveying during the audits, which can outlast those 16 s. It waits for a replica that timed out, if the shard needs that one.
A shard's verdict is reopened if it differs later, or if a replica that was not compared begins to serve. The script's replicas then agreed after 59 s, which is when the slow one reached the slot.

Size alone was no obstacle. With no lag, two replicas of 20 million files and 1.4 GiB were audited and compared in 4 s under that load.

A longer history in each replica would have made every status and every exchange of hashes larger, and would still have had a limit.

**Tests.** The last four in `client/tests/verify.rs`.

**What it cannot do.** A replica that does not reach that slot within the timeout is still not compared. The runs at full size were not repeated.

**Cost.** If all but one of a shard's replicas are frozen, `verify` fails at its timeout, and not after a second.
