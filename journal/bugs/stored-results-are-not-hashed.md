# Replicas that differed only in their stored results or lock queues were not found out

**How it showed.** An independent review found it by reading. A test gave one replica a partition with the same contents and another stored result, or one more undecided
transaction. Its hashes stayed equal to its peer's. The two would have answered a repeated write differently, or one would have run it twice.

**Cause.** The hashes covered the log and the state machines. Stored results had been left out, since replicas free them at different times.

**Fix.** The `log` hash now also covers each result that is at or above the floor of a live session, which no replica has freed. It covers the position and stage of each queued command too.
The `state` hash is unchanged, so it still depends on the contents alone, and backups of every version are checked as before. The version of the file `state-hash` has risen, so an older one is ignored.

**Tests.** `replicas_that_differ_only_in_a_stored_result_or_a_lock_queue_have_different_hashes`, with the planted bug `ledger-not-hashed`. The tests of restored lanes, and the simulator, check that
sound replicas agree.

**Cost.** Each result is hashed when it is stored and when it is freed. A session takes 8 bytes more in each partition, and each of the four hashes a second visits every such pair and every queued command.
The time that this takes was not measured.

**Not covered.** Recorded changes, which each replica trims by itself, and messages that wait to be logged. Only the logged copy of a message or vote has any effect.
