# read-error-deletes-journal

**How it showed.** An independent review of [failed-sync-is-forgotten](failed-sync-is-forgotten.md) added read errors that pass to the journal's
random histories. In the third history, slots that had been reported as durable were gone. Such an error may strike all replicas at once, after
the log has been trimmed.

**Cause.** There were three.

- A load that stopped at an unreadable page copied the last save before it. If that was the segment's first save, the copy counted as
  replacing the whole segment, which was removed with all that lay beyond the page. A checkpoint freed such a segment too.
- That copy was also made when the next segment was merely unreadable. If its sync failed, the next load found the older segment behind it, and
  took that for proof that the copy was durable.
- A save that had been copied, and what had not been replayed, stayed in the old segment. A later load could read those in place of the copy, and
  then removed the copy, though the old pages might be only in the cache.

**Fix.** A segment that was read only in part is set aside where it used to be freed, like the segments beyond it. A save is not copied if a newer
segment begins at the next slot, since that segment was named only after the save's sync. When the next slot has come from elsewhere, and the
segments that were set aside have been removed, each loaded segment is cut back to the pages that are still in use. Only then is anything appended.
The cuts are at page boundaries, so no synced slot is written again.

**Test.** Storage's `neither_a_load_nor_a_checkpoint_frees_a_segment_that_was_read_only_in_part`, and 5,000 histories in
`no_durable_slot_is_lost_if_some_loads_also_meet_a_read_error_that_passes`. 60,000 passed once. The planted bug is `partly-read-segment-is-freed`.

**Cost.** The first save after a start also truncates and syncs the segment that was copied from.
