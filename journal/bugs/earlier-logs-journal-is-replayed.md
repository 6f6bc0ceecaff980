# earlier-logs-journal-is-replayed

**How it showed.** A replica came back from an earlier log with one damaged byte, after the new log had been trimmed. It copied the new log's
checkpoint, replayed the earlier log's journal on top of it, and served. A third of all reads said `not_found` of an acknowledged file.

**Cause.** A damaged replica keeps its journal through a state transfer, and journal segments named no log. The load replayed whatever had
the right slot numbers.

**Fix.** Segments name their log, so the damaged replica stops before any transfer: see [earlier-log-is-wiped](earlier-log-is-wiped.md). If a
manifest and a journal of different logs come together in any other way, nothing is replayed. The replica stops as `OF ANOTHER LOG` and keeps
both, since either may be the only copy.

**Test.** Replica's `the_journal_of_an_earlier_log_is_not_replayed_on_a_checkpoint_of_the_new_one`, which also fails with the planted bug
`damaged-disk-names-no-log`.

**Cost.** None beyond the journal's format 3.
