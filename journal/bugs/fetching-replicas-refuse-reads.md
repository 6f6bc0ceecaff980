# fetching-replicas-refuse-reads

This bug is open. It is what [batches-go-to-a-cut-off-proxy](batches-go-to-a-cut-off-proxy.md) has left where there is no better proxy leader to turn to.

**How it showed.** An independent review scripted random cuts beside slow disks. Every acceptor's syncs took 700 ms, and each of two proxy leaders was cut from a different one of two replicas.
Writes were answered, but every read was refused, even after a minute. That breaks D23. With syncs of 300 or 400 ms about one read in ten was refused, and with 200 ms none.
Reads were also refused where the batcher reached only a proxy leader that was cut from both replicas. It was the same without that fix, and was not tried on real processes.

**Cause.** A replica stops serving once it lags by more than 2 s, and leaves reads to its peers. Here every replica must fetch slots from the acceptors, whose disks are slow, so all of them stop.

**What was tried.** Doubling the time for which a read may wait helped with syncs of 400 ms, but not of 700 ms. Allowing a lag of 10 s let 42 reads of 50 through. Neither was kept.
A likely fix is to let the limit on the lag follow the voting delay, and to lengthen the wait as well.

**Test.** The script `on_slow_disks_reads_are_served_though_each_proxy_is_cut_from_another_replica`, which is expected to fail. The one before it passes with quick disks.
