# former-sidecars-fill-the-membership

**Found by** an independent test of sidecars.

**How it showed.** After about 75,000 sidecars had come and gone, no node could be added or replaced.

**Cause.** The membership keeps every removed name, and an operator's order carried the whole membership in one request of at most 1 MiB.

**Fix.** An order leaves the names out, since the leader fills them in anyway. From format 5, names with consecutive numbers share one entry, so the membership no longer grows with the sidecars that have left.

No name is forgotten. A forgotten one would let a removed key pass for a later member's, and the leader does not know when a certificate expires. Names that an operator chooses, and
that do not count up, still take their own length each.

**Test.** `sidecars_that_come_and_go_take_no_more_room_from_format_5`, `exactly_the_removed_names_are_former_ones`, and the fault case of this name.

**Cost.** A new kind of entry in the membership.
