# hung-successor-blocks-a-rebuild

**Found by** an independent test of healing.

**How it showed.** A successor answered the roll call, but never finished its copy, since its disk hung or its host got no large packets. A second replica died, which stopped trimming, and got no successor. `health` showed no obstacle.

**Cause.** A shard is copied to one successor at a time, and a successor that answered without serving had no time limit.

**Fix.** A replica that has neither stored a chunk nor applied a slot for `--rebuild-after` says that it is stuck, as one with a full disk already did. The healer then tries the next spare.
A plain time limit was rejected, since a large shard may take longer than any. A successor that is merely slow is kept. After the same time it shows in `health`, and no longer holds up a rebuild that trimming needs.

**Test.** `a_successor_that_takes_long_holds_up_no_rebuild_that_trimming_needs`, and the fault case `stalled-successor-is-kept`.

**Cost.** A shard's last replica may feed two successors. `a_shard_is_copied_to_one_successor_at_a_time` had forbidden that for twice `--rebuild-after`.
It now pins the call at which the second begins, and forbids it wholly while the log can be trimmed.
