# expired-trash-stalls-a-lane

**Who found it.** An independent test of the trash.

**How it showed.** The term of a trash with a million files was lowered. Until they had been freed, 64 lists by its tenant held up all other tenants' writes for 3 s.

**Cause.** A list walks the notes in the order of their IDs, and skips those that have expired. It was charged only for its answer, which was empty.

**A first fix** charged a list for each note that it skipped. One list could still pass all the expired entries, which took 0.1 s for each million.
Ending a page early would bound that. But clients of 0.2.0 go on from a page's last entry, and cannot continue after an empty page.

**Fix.** A list skips at most 16,384 notes. It then reads the entries that are still kept, from the notes that are in the order of expiry, and sorts them.
If those are over 16,384 too, it is redirected as busy, which every client repeats.

**Tests.** `one_list_passes_a_bounded_number_of_expired_entries`, the three tests beside it, and the fault case `lists-of-expired-trash`.

**Cost.** A trash with that many entries of both kinds cannot be listed until the reaper has freed the expired ones. A list that runs out of time is `overloaded`. An `undelete` does not wait.
