# altered-memory-panics

This bug is narrowed, and still open.

**Who found it.** An independent test that [altered a replica's memory](altered-snapshot-replaces-the-good-file.md).

**How it showed.** A replica panicked when it reviewed the expiry of a session whose ID had been altered. That ended its node's other roles.

**Cause.** The removal of a session asserted that the table, the queue of reviews and the tenants' counts agree.

**Fix, in part.** Each of those three checks now reports an alteration, so the replica stops answering and loads its own disk.

Pages of entries hold most of the file service's bytes, and code went on reading one that had failed its check. Now an empty page stands in for it, and a lookup or a prefetch, which reads a page
before checking it, stays within its bounds. A hint or a parent that leads beyond the table of directories is passed over.

The table's length is kept three times. A checksum would only have said that it is wrong, and the write needs the true length to end without a panic. That takes four more bytes in a partition.

Catching the panic in the lane would cover every structure. But the release program aborts at a panic, and a wrong pointer ends the process without one. We have not built that: the replica would also have to free structures that it cannot trust.

**What remains.** An altered pointer, length or index elsewhere can still end the process, and so can a transaction that no longer finds an entry on which it has voted.
`no_altered_index_makes_a_write_panic` shows that, and is expected to fail.

**Test.** `a_write_reports_an_altered_length_of_the_table_and_does_not_panic`, `the_review_of_an_altered_session_reports_it_and_does_not_panic`, `no_altered_bit_of_a_page_makes_a_request_an_audit_or_a_checkpoint_panic` and
`a_hint_that_has_come_to_lead_beyond_the_table_is_passed_over`.

**Cost.** A few more comparisons in a lookup. The time was not measured.
