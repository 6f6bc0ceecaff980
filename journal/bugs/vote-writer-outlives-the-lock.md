# vote-writer-outlives-the-lock

**How it showed.** An independent review found it by reading. When a node stopped, the thread that writes votes could still be writing
after the data folder's lock had been released, and so while the next process read the log.

**Cause.** Nothing waited for that thread.

**Fix.** Dropping the `VoteWriter` joins the thread, and the lock is dropped after it. The thread's last act is to sync the last mark, so
after a clean stop no damage can pass for a torn write. A disk that hangs cannot keep the process, since a slow stop is still cut short.

**Test.** Node's `dropping_the_writer_waits_for_its_last_write`, and storage's `closing_the_log_makes_its_last_mark_durable`.

**Cost.** A stop takes up to one more sync.
