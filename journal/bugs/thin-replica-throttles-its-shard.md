# thin-replica-throttles-its-shard

**How it showed.** One replica of two could send only 8 Mbit/s, with small packets going first. Of 60,000 requests a second, 19% were answered. With that
replica killed, its peer answered all.

**Cause.** There were two. The replica measured its links with echoes, which overtook its answers, so it kept its turn. And the reads that waited at it
filled their tenant's window for the whole shard. A batcher stopped counting those only for a replica with a backlog, and this one had none.

**Fix.** The replica's links to the unbatchers are now judged by marks, as all links are (`protocol/src/marks.rs`), so it reports the thin one as distant
and gets no more work. That alone left 84% answered, in 602 ms. A replica that is unfit because of its distance now counts as stuck too, so its reads
leave the window, unless every replica of the shard is as far away.

**Test.** `a_peer_whose_answers_cannot_leave_is_stuck_beside_one_whose_can` in `protocol/src/peers/tests.rs`, and the fault suite's case of this name.

The case needs four cores to itself. Its throttle sets the MTU of the whole loopback device to 1,500, so on an overloaded machine it fails even with the thin
replica killed. Its control does not set that MTU, and so does not show this.

**Cost.** The reads that were already at the thin replica wait there until they are refused, and are then sent again.
