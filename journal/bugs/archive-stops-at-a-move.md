# archive-stops-at-a-move

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** Moving an empty volume to a large shard lost 20 s of every tenant's writes, since the destination needed a whole new base.

**Cause.** A destination's journal lacks the state of the partitions that arrive, so a base was never replayed past a handover.

**Fix.** A base reaches past a handover if the source has one that reaches the slot before. A restore replays the source to that slot, exports the partitions as a replica would, and imports them into the destination's replay, which must then give the agreed hashes. Nothing new is stored, so this works for older archives too. A shard without partitions now gets a base, and a removed shard's last slots are stored.

**Test.** The plan's test of every subset of a history, `archives_restored_across_a_move` in the simulator, and `an_archive_outlives_crashes_and_a_move_and_restores_each_moment_that_it_shows`.

**Cost.** Until the destination has a new base, its restore replays each source once for each handover.

**What remains.** A move to a shard that was added a second or two earlier, and so has no base, still leaves a gap until it has one. The archiver warns of that lag.
