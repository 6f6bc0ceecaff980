# restart-gives-up-a-peers-journal

**How it showed.** It was a known limit. A replica that had been away needed a whole copy of its shard if its peer had restarted meanwhile.

**Cause.** A load removed every segment that the manifest covered, and the new process did not know what its absent peers lacked.

**Fix.** A load takes those segments over without reading them, and indexes one when a peer first asks for it. One that ends early is a gap, and no
damage. They never count towards the durable slot. Until a peer has reported, it is taken to need them all, within the usual limits. If the disk has no room
for the copy of the journal's last save, they are removed as before.

The same list of limits said that a damaged replica loses its journal if it restarts during a copy. That has not been so since
[read-error-deletes-journal](read-error-deletes-journal.md), and now has a test.

**Test.** Replica `a_peer_still_has_that_journal_after_it_has_restarted`, `the_journal_for_a_replica_that_is_never_heard_from_is_given_up_too` and
`a_damaged_replica_keeps_its_journal_through_a_restart_during_the_copy`.

**Cost.** A restart no longer frees the old journal at once. The first question about an old segment reads all of it.
