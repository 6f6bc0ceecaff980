# sidecar-fills-the-log-for-ever

**How it showed.** It was found by reading what else a sidecar's key can do that outlasts its removal. One read with a made-up watermark made the leader
fill the log with no-ops, as fast as it could, up to that slot. The slot may be 2^64 - 1.

**The cause.** A true watermark may name a slot that only a dead leader gave out, so a replica asks the leader to fill the log that far. The replica and the leader
each kept the highest slot that had ever been wanted, also after the read had been refused.

**The fix.** A replica wants only the watermarks of the reads that are waiting now, and a read waits for at most ten timeouts. It asks the leader for at most one
window of 1,024 slots beyond its own, which is as far as any leader goes past the committed slot. If more is wanted it asks again, so no true read waits for ever.
No read is answered any earlier than before.

**The test.** `a_watermark_that_a_sidecar_makes_up_does_not_fill_the_log_for_ever` in `protocol/tests/scripts/node_keys.rs`.

**The cost.** None.
