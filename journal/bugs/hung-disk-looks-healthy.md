# hung-disk-looks-healthy

**How it showed.** An acceptor's disk had finished no write for 10 s, and `gridlog health` said that all was well. A rolling restart went on to the next acceptor, and all writes stopped.
With the disks of two replicas of three hung, it said the same.

**The cause.** No status said how a disk was doing, unless it was full or a replica's buffer had overflowed.

**The fix.** An acceptor reports how long its syncs take, and a replica how long ago it last finished a save. Over 3 s is the trouble `disk_stalled`. Such an acceptor counts
for no write quorum, and such a replica as no copy. A replica's durable slot would not do, since it stands still on purpose during a move.
A node that has been told to stop now says so too, since it passed for healthy while it handed over its work.

**The tests.** `an_acceptor_whose_disk_hangs_counts_for_no_write_quorum` and `a_replica_whose_disk_hangs_is_no_copy` in `client/tests/health.rs`, and the case of this name.
The case `every-hung-disk-is-named` hangs each acceptor of an idle grid with two columns, and carries out both remedies.
`a_rolling_restart_that_waits_only_for_health_loses_no_request` demands a write and a read of each shard while each node in turn is down.

**The cost.** Two more fields in a node's status, in wire version 6.
