# stuck-successor-blocks-a-rebuild

**Found by** an independent test that began from reading the code.

**How it showed.** A successor's disk was too small for the shard. It tried again for ever, and meanwhile no other replica of the shard was rebuilt,
even when trimming had stopped.

**Cause.** A successor that answered and did not serve counted as being rebuilt.

**Fix.** A replica that has found no room for a peer's checkpoint tells the roll call that it can hold no state. It then holds up no other rebuild, is
shown as `healing_blocked`, and is removed if another spare can be tried. That needs no new field in a message.

**Test.** `a_successor_that_dies_or_cannot_save_makes_way_for_the_next_spare`.
