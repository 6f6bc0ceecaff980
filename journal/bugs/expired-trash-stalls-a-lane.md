# expired-trash-stalls-a-lane

This bug is narrowed, and stays open.

**Who found it.** An independent test of the trash.

**How it showed.** The term of a trash with a million files was lowered. Until they had been freed, 64 lists by its tenant held up all other tenants' writes for 3 s.

**Cause.** A list walks the notes in the order of their IDs, and skips those that have expired. It was charged only for its answer, which was empty.

**Fix, in part.** If even the newest entry has expired, a list walks nothing. Otherwise it reports each skipped note as work, so the read budget ends its tenant's turn after one long list.

**What remains.** One list of a trash with both live and expired entries still passes all the expired ones, which took 0.1 s for each million.
Ending a page early would bound that. But clients of 0.2.0 go on from a page's last entry, and cannot continue after an empty page.

**Tests.** `a_list_is_charged_for_the_expired_entries_that_it_passes`, `a_list_of_a_trash_that_has_wholly_expired_passes_no_entry` and the fault case `lists-of-expired-trash`.
`one_list_passes_a_bounded_number_of_expired_entries` is expected to fail.

**Cost.** Each list makes 65 more searches of the trash, to find its newest entry.
