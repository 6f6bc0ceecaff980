# sidecar-key-poisons-the-log

**How it showed.** One small batch from a member sidecar's key held a `quota_set` and a forged vote on it. All replicas panicked, and did so again at
every restart, also after the sidecar was removed. Another batch had only two ordinary `mkdir`s at one offset. The directories got one ID, and splitting both did the same.

**The cause.** A proxy checked only the width of a sidecar's batch. Replicas assume that only replicas vote, that no two records share a position, and that an
addressed record goes to exactly its participants. A list of allowed kinds would have mended only the first.

**The fix.** The proxy decodes the batch with the replicas' own decoders, pushes each request into a `BatchBuilder`, and logs that copy
(`protocol/src/wire/rebuild.rs`). So the log holds only batches that a batcher could have built. The limits on a command are the batcher's own functions.

An honest batch is never dropped for good. In the proxy's epoch it comes out byte for byte the same. A record of an earlier epoch keeps that epoch, so it has no effect,
and goes to its first participant, which answers `Again`. A batch that names a later epoch or an unknown shard is dropped, and the batcher repeats it until the proxy has caught up.

For a log that is poisoned already:

- `SlotIndex` leaves out a record that begins before an earlier one of its batch has ended. Every lane of every replica of the shard sees the same index.
  No genuine log has such a record, so its replay is unchanged. If a backup has one, the restore may find another state hash, and says so.
- Setting limits and splitting check their preconditions, as writes to entries and renames did. The second also covers a snapshot that has two directories with one ID.
- Panics are not caught, since half a command would stay applied.

Forged votes on a transfer, a merge or the rename of a split directory got their checks [later](forged-layout-votes-crash-replicas.md).

**The tests.** `a_sidecars_batch_is_logged_only_as_the_proxy_has_built_it_again` in `protocol/tests/scripts/node_keys.rs`. It replaces the test of the width,
which expected a batch of garbage to be logged, and it keeps that test's three widths. An independent review found it as strict. `protocol/src/wire/rebuild/tests.rs` has each rule.
The fuzz target `sidecar` follows a sidecar's bytes from its link to the namespace, and `cargo test` runs its seeds and 200 fixed mutations.
Under libFuzzer, 115,622 inputs found no crash.
For poisoned logs: `of_records_that_claim_the_same_position_only_the_first_runs` in `execution`, and `a_forged_vote_for_a_directory_that_is_not_there_is_refused` and
`of_two_directories_that_were_given_one_id_only_one_can_be_split` in `metadata`.

**The cost.** A proxy decodes and encodes each of a sidecar's records once. A replica decodes each record's head once more. Neither was measured. No format changes.
