# generation-ends-in-timeouts

**How it showed.** At the end of a generation, each write waited out its timeout and ended as `unknown`. Reading the code showed that a listing of a split directory got no answer either,
although reads are promised to go on.

**The cause.** Replicas passed over a batch that had no positions left, without a word. A logged read takes a position, so it was passed over too.

**The fix.** A replica cannot refuse such a write for certain, since the same batch may have been logged earlier. So near the end it tells each batcher how many positions are left,
and the batcher refuses what cannot fit as `unavailable`. Replicas answer logged reads without a position, since no partition can change any more.
The few writes that are on their way as the last position goes still end as `unknown`.

**The test.** `writes_stop_at_the_end_of_a_generation_and_go_on_after_a_restore` now demands the refusal, and a listing of a split directory.

**The cost.** One more message, `ToBatcher::PositionsLeft`, in wire version 6. It is sent only in a generation's last 2^32 positions.
