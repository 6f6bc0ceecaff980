# deleted-volumes-keep-their-memory

**Found by** an independent test under stress.

**How it showed.** After 100,000 scratch volumes had each lost a leased file to a rename and been deleted, a state of 0 KiB was resident in 175 MiB.

**Cause.** The note of where a lease went outlived its volume, was not counted, and kept its whole partition in memory.

**Fix, in part.** The notes are counted, and a partition that has nothing else is [dormant](../one-count-of-memory.md). The case's 20,000 jobs are now counted as 3.4 MiB,
and the process grows by 4 MiB over the last 15,000.

**What remains.** A note is still freed only when 256 newer ones in its partition displace it, so enough such jobs fill a small shard.
A first try dropped a deleted volume's notes after an hour. That was wrong: the Go and Python clients renew through a lease's first path for as long as they hold it,
so a live lease would have been reported lost. Freeing a note safely needs word from the lease's new holder that it has ended.

**Test.** The fault case of this name, and `the_departure_of_a_lease_is_counted_and_leaves_its_partition_dormant`.
`a_deleted_volume_keeps_nothing_once_its_leases_have_ended` is expected to fail.

**Cost.** Each request for a dormant partition restores it, and is charged for that.
