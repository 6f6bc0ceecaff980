# divergence-goes-unnoticed

**How it showed.** After a fork of the log, 60 reads of one file gave the file 20 times and `not_found` 40 times. `gridlog health` said that all was
well, and `gridlog verify` exited with 0 and called the odd replica "behind". A replica that had applied one no-op in place of a write was still
serving 600 slots later. That second case is also known as `digests-are-never-compared`.

**Cause.** Replicas hashed their state where *log time* crossed a multiple of 500 ms, and only hashes of the same slot are compared. Log time is
part of the state. After a fork it was shifted, or frozen by a higher ballot, so the replicas never hashed at the same slot again. `verify` was content
if any two replicas had a slot in common.

**Fix.** Replicas also hash where the *time of day* in the stamps crosses a multiple of 500 ms. That depends on two neighbouring slots and on no
accumulated state, so forked replicas agree on those slots as soon as they follow the same log again. The old schedule stays, since backups record hashes
that a restore must find again. Replicas keep 64 hashes where they kept 32, which covers the same time.

`verify` fails unless every replica that serves has a hash at one slot, at or past all that had been applied when it began. `health` compares the hashes too,
because replicas that cannot hear each other do not stop by themselves.

**Tests.** Replica `a_replica_whose_log_time_differs_from_its_peers_is_found_out`, with the planted bug `hashes-follow-log-time-only`. Client
`a_replica_that_serves_must_be_compared_at_a_slot_that_covers_what_was_applied` and `replicas_that_differ_are_critical_though_they_have_not_noticed`.

**Cost.** Four hashes a second in place of two, each of which visits every partition. `verify` now fails while the log stands still, if the replicas have no
hash of its last slot.
