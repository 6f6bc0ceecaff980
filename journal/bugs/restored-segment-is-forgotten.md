# restored-segment-is-forgotten

**How it showed.** Seed 44094261, the only one of 100,000 fresh seeds that failed at `43d58b03`, broke the oracle of durability. An acceptor's first segment was damaged, so it restarted as a lost disk, without its last promise.
An earlier copy of that segment was then put back, and at its next start it reported that promise again. After a power cut it had forgotten it once more.

**Cause.** A segment may be recycled once its votes are trimmed, because the next head sums up the rest of it. But the head of the second segment was written while the first was damaged, and so lacked the promise.
A start takes the highest promise and the furthest progress from all segments, and nothing wrote them again. The same happened to the committed and trimmed slots, and would have happened after a read error that passed.

**Fix.** A start compares what the older segments say with what the newest says by itself. If they say more, it writes a new head before it reports anything, as it does for records beyond the mark.
On a full disk it appends the promise and the progress to the newest segment. No format changes.

**Tests.** `what_a_start_reports_from_a_segment_that_was_put_back_is_durable` scripts the history for a promise, a vote and a trim, with and without room on the disk.
`an_acceptor_remembers_a_promise_that_it_has_read_from_a_restored_segment` replays the seed. Both failed without the fix.

**An independent attack** zeroed a segment's records, started, put the segment back, started, and let the log recycle it. The promise was kept. A later head replaces all else in the summary, the roster and the voter's name included, so a start
never reports those from the restored segment, and the disk counts as lost until it has caught up. Nothing more was found.
