# A shard with only pinned volumes relieved no other

**How it showed.** A cluster had one shard, and a second was added for one small volume with `volume move`. Another volume then filled the first shard, and got `no_space` for good beside one that was all but empty.

**Cause.** Such a shard has no unused partition. [An earlier fix](pinned-shard-stops-all-spreading.md) therefore sent no piece there, and the documents said that the shard was kept for its volumes.
That exception was new. At 6d81b22 the planner left out only a shard with no partitions at all. A pin promised that no partition is moved unasked (D74), and never that nothing else would join it.

**Fix.** When a shard is over 80% full, a piece may join one of the partitions that are pinned to a shard with room. Volumes could always share a partition. No partition moves, so D74 still holds.
This is the last resort: shards with unused partitions come first, unless moves to them have failed. Cuts for size or load, imports and `gridlog split` still put nothing new there.

**Tests.** `a_shard_that_has_only_a_pinned_volume_takes_what_no_other_has_room_for` and `the_room_on_a_shard_that_has_only_pinned_volumes_is_used_too` in `crates/services/files/planner/tests/planner`,
and the case `pinned-shard-stops-all-spreading ALONE=1`. The second runs the random layouts that have such a shard, and counts its room like any other.

**Cost.** A volume that was given a shard may come to share its memory, and its partition's thread, with part of another. A later `volume move` of either takes the shared partition along.
