# namesake-archive-loses-its-journal

**Found by** an independent test of the archive.

**How it showed.** Of two archives called `vault/prod`, the one whose archiver was stopped got a gap.

**Cause.** Replicas knew an archive by a hash of its place's text, and kept one position for both.

**Fix.** Each timeline has an object `anchor` with random contents. The ID is a hash of those, and of where and when it was stored, so a copy differs too.

**Test.** `two_places_of_one_name_are_two_archives`. `a_restarted_archiver_goes_on_where_it_was_and_takes_a_base` shows that the ID lasts.

**Cost.** The ID changes once with the upgrade.
