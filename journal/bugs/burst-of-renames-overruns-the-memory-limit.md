# A burst of renames took a shard past its memory

**How it showed.** 500 clients each renamed a directory of 2,400 entries into a shard that was 85% full, all at once. Over 420 succeeded,
and its replica took 444 to 486 MiB against 384.

**Cause.** A rename of 40 bytes carried up to 500 KB of memory in a vote, which the bulk limiter never saw. And each rename kept the permission
to grow that it had when it was logged.

**Fix.** A rename that adds over 4 KiB delivers its entries in a last vote, its *payload*, once nothing else stands in its way. A broadcast
record in the same batch gives the growth. Every shard counts that in the same `BulkLimiter`, and if it is too much for now, all take the vote for an
abort. They do the same if any account has been stopped since the transaction began, so the next attempt gets `no_space`.

A shard's own limiter could not serve, since the other participants would commit at the same vote. The state machine needed a new method,
`payload_of`, because only it can read a vote.

**Tests.** `crates/log/execution/tests/lanes/payloads.rs`, and the case of the same name.

**Cost.** Such a rename takes one more trip through the log. All of them together add at most 40 to 160 MiB a second, by the smallest memory limit in
the cluster. The log has a new record, `Broadcast::Growth`, and votes have new facts. Older journals have neither, and replay as before.
