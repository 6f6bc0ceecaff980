# trash-cannot-be-emptied

This bug is narrowed, and stays open.

**Found by** an independent test of the namespace.

**How it showed.** Two directories of 400 partitions each were deleted into one trash. `undelete`, `trash_set`, `collect_set` and the volume's delete then all gave `overloaded`.

**Cause.** Each was a transaction of all the holders of the volume and its trash, and nothing merges those of a trash.

**Fix, in part.** If there are over 480, an `undelete` asks for the holders of its own entry, with the new query `Op::TrashHolders`. From format 5 on, a change from one term to another needs only the home partition.
So each entry can be brought back, and a term of 1 s empties any trash.

**What remains.** A term of 0, `collect_set` and the volume's delete still need every holder, until the trash has expired.
Telling the holders by a message would not be safe. It could arrive after the volume has a new trash or a new queue of dead files.

**Tests.** `an_undelete_needs_only_its_own_holders_and_a_new_term_needs_none` and `an_undelete_from_a_wide_volume_takes_only_its_entrys_holders_if_the_home_can_name_them`. The fault case of this name shows what remains.
