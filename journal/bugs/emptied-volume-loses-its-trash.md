# emptied-volume-loses-its-trash

**Found by** an independent check of a recorded history.

**How it showed.** `gridlog rm -r /acme` was refused as `not_empty`. Its user deleted what was in the volume, which went to the trash, and tried again. That destroyed the trash.

**Cause.** A trash only made the delete demand an empty tree. Three places each had their own test of whether a volume may go. The reference model had been written from the code, and had the same mistake.

**Fix.** `VolumeState::check_may_delete` is the one test, for the compound judge, the plain judge and the rehearsal. From format 5 on, a recursive delete of a volume that keeps a trash must be permanent,
as the manual always said. A plain delete is refused while the trash has entries. The home states when the last of them expires, and that is judged at the commit point, so no answer shows how far the reaper is.

**Test.** `a_volume_that_has_been_emptied_into_its_trash_stays_until_the_last_entry_expires`. The model now follows the manual.

**Cost.** A script that empties and removes such a volume needs `permanent`, or a term of 0 first.
