# changes-ignore-the-zones-of-copies

**How it showed.** An independent review gave a shard five replicas in three zones, and stopped two. It could then remove the only replica outside one zone that held the trimmed slots,
so losing that zone would have lost acknowledged writes. A move could likewise be finished with both copies in one zone.

**Cause.** Trimming asked for copies in two zones. The vetting of a change, its pause and the mover only counted them.

**Fix.** All of them use the rule of trimming.

**Test.** `protocol/tests/scripts/copies.rs`.
