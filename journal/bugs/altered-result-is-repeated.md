# altered-result-is-repeated

**How it showed.** It was found by reading what `altered-memory-is-read-before-its-audit` left open. Only an [audit](altered-memory-passes-verify.md) checked stored results and recorded changes.
Until the next one, a retry was given a result with a wrong bit, and a watcher a change with one. A wrong bit in a result's sequence number could also make the retry run again.

**Fix.** Both are checked when they are used, and a failed check is [reported as for an entry](altered-entry-is-answered.md): the replica gives out nothing more, and loads its disk.

- Each stored result keeps 32 bits of the digest that was already computed for the state hash. They fit in what was padding, so a result still takes 32 bytes.
  A search checks the result that it finds, or else the two that it ends between. Dropping a result already hashed it, and now compares the hash.
  So a write that comes in order computes no further hash. Checking the whole window's sum at each retry needs no new field, but a client that retries 16,384 writes would then cost the square of that.
- Each block of changes keeps the sum of its bytes and a copy of its last position. A page checks each block before it decodes it, and checks the positions that decide which blocks it skips.

None of these checksums is stored or is part of a state hash.

**Tests.** Execution's `a_retry_that_meets_an_altered_result_reports_it`, `no_retry_runs_again_or_gets_anothers_result_unreported_if_a_number_is_altered` and `no_watcher_is_given_an_altered_change_or_misses_one_without_a_report`.

## What remains

The structures that lead to these are not checked on use: the table from sessions to their results, each window's floor, and the map from topics to their changes.
A wrong bit in one of the first two can let a repeated command run again before the audit. One in the third can hide a topic's changes, or show them under another topic.
