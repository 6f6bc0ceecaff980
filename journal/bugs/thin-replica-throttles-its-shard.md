# thin-replica-throttles-its-shard

**How it showed.** One replica of two could send only 8 Mbit/s, with small packets going first. Of 60,000 requests a second, 19% were answered. With that
replica killed, its peer answered all.

**Cause.** There were two. The replica measured its links with echoes, which overtook its answers, so it kept its turn. And the reads that waited at it
filled their tenant's window for the whole shard. A batcher stopped counting those only for a replica with a backlog, and this one had none.

**Fix.** The replica's links to the unbatchers are now judged by marks, as all links are (`protocol/src/marks.rs`), so it reports the thin one as distant
and gets no more work. That alone left 84% answered, in 602 ms. A replica that is unfit because of its distance now counts as stuck too, so its reads
leave the window, unless every replica of the shard is as far away.

**Test.** `a_peer_whose_answers_cannot_leave_is_stuck_beside_one_whose_can` in `protocol/src/peers/tests.rs`, and the fault suite's case of this name.

**Cost.** The reads that were already at the thin replica wait there until they are refused, and are then sent again.

## A fault in the case

**The case failed when its cores were busy, with or without a thin link.** Its throttle turned off segmentation offload for the whole loopback device, so
every link carried packets of 1,500 bytes. That about tripled the kernel's time in software interrupts. The control kills the replica without the
throttle, and so did not show it. These runs had the case's load for 20 s, with two clusters sharing three cores:

| Fault | Answered | Mean latency |
| --- | --- | --- |
| The thin link | 91, 100, 98% | 497, 143, 322 ms |
| The throttle, with the thin replica killed | 93, 94% | 344, 103 ms |
| Only the small packets: no limit, and both replicas well | 90, 89% | 459, 540 ms |
| The replica killed, as in the control | 100, 100% | 11, 8 ms |

With four cores for each cluster the case passed 6 times of 6, with 100% answered in 7 to 19 ms. In three runs that logged one batcher's choices, one of
which failed, it chose the thin replica for no reads or writes after the first second.

The throttle now leaves offload on. The thin link has the same rate and a queue of as many packets, and the case the same load and limits. Two clusters on three cores then
had 99 and 100% answered, in 19 and 22 ms, and `6d81b22` still fails, with 24 to 49% answered in three runs.
An independent review noted that those packets are now twice as large, and asked whether the two other cases with this throttle can still fail. On `6d81b22`
both do: `one-large-batch-stops-the-log` had 0% answered, and `batches-keep-going-to-a-deaf-proxy` 1%, in one run each.
A throttle that cuts large packets up with `tbf` is no replacement: `6d81b22`, which has the bug, passed it twice.

## What is left

**Hedged reads still go to the thin replica.** They keep its link full, and so it never comes to a trial. In an experiment that sent it none, the idle link
passed its first trial after about 6 s, and the replica had work for about a second before it lagged again. That was no better, so the copies stay.

**The case does not guard the second half of the fix.** Without the rule that a distant replica is stuck, it passed its one run on idle cores. The unit
test guards that rule.
