# fetching-replicas-refuse-reads

This is what [batches-go-to-a-cut-off-proxy](batches-go-to-a-cut-off-proxy.md) had left where there is no better proxy leader to turn to.

**How it showed.** An independent review scripted random cuts beside slow disks. Every acceptor's syncs took 700 ms, and each of two proxy leaders was cut from a different one of two replicas.
Writes were answered, but every read was refused, even after a minute. That breaks D23. With syncs of 300 or 400 ms about one read in ten was refused, and with 200 ms none.
Reads were also refused where the batcher reached only a proxy leader that was cut from both replicas.

**Cause.** Every replica had to fetch slots from the acceptors, and each fetch waited behind their syncs. A replica stops serving once it lags by more than 2 s, and leaves reads to its peers. Here all of them stopped.

**Fix.** An acceptor keeps its latest votes in memory, up to 8 MiB or 2,048 of them. While its syncs take 25 ms or more, it answers replicas' fetches from those. So a replica that fetches is no further behind than on quick disks.

**Why it is safe.** The memory has only what a load would return, since every vote replaces the one before it there. A replica fetches only slots that are committed, and takes only the vote that a read quorum's listings
showed, or the holder's later one. Elections and acceptors that catch up still read the disk.

**What was tried first.** We let the limits on the lag and on a read's wait follow the voting delay. Reads then took five syncs, and with syncs of 2.5 s flow control took that for an overload, and refused 23 of 50.
We also tried keeping votes only while the disk is slow. Replicas then stopped for five seconds over the votes that were cast just as it became so.

**Test.** In `crates/log/protocol/tests/scripts/cut_links.rs`, these fail without the fix:

- `on_slow_disks_reads_are_served_though_each_proxy_is_cut_from_another_replica`
- `replicas_that_must_fetch_their_slots_serve_reads_however_slow_the_disks_are`

**Cost.** An acceptor holds up to 8 MiB more. One that has just restarted has only the votes that it has cast or copied since, and reads the others from its disk.
A damaged vote that is sent from memory is noticed only when it is next read, so the tests in `crates/cli/tests/data/bad_votes.rs` now restart the acceptor before they damage its votes.
