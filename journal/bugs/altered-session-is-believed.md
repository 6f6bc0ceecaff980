# altered-session-is-believed

**How it showed.** It was found by reading what `altered-memory-is-read-before-its-audit` left open. One wrong bit in a session could end it early or give it to another tenant.
One in the key or the floor of its stored results could let a retry run again. One in the placement could make a replica answer for a partition that its shard does not hold, and one in a quota count could give a wrong usage.

**Cause.** Each of those had a running checksum, which only an audit compared.

**Fix.** Each is now checked as it is used. No checksum is stored, sent or hashed.

| What | Check |
| --- | --- |
| A session | 32 bits, in what was padding, at each lookup |
| A session's ID, in the table and beside its results | A second copy. An altered key stays in its place in the hash table, so a lookup of the true key meets it |
| The floor of a session's results | A second copy, at each command and sweep |
| Whether the shard holds or follows a partition | Three bitmaps, of which any two give the third |
| A quota count, and those who wait for it | Their running checksums when a count ends, and each result's own when it is taken |
| The rest of the placement, the watches and the limiters | Their checksums, with each state hash |

The last row is not exact: up to half a second of commands can rely on a wrong bit. A placement can have tens of thousands of pins, so summing it in every round would cost more than the round's commands.
What it still decides unchecked is whose memory limit applies to a transaction.

**Tests.** In execution: `a_lookup_reports_an_altered_session`, `a_lookup_that_misses_because_its_entry_has_an_altered_key_reports_that`, `a_command_reports_an_altered_floor`,
`an_altered_bit_of_the_shards_partitions_is_reported_when_it_is_used` and `an_altered_placement_or_limiter_is_reported_with_the_next_state_hash`. In metadata: `nobody_gets_an_altered_count_without_a_report`.

**Cost.** A write hashes seven more words. A session takes 8 more bytes in each lane, and its results 16 more in each partition. The time was not measured.
