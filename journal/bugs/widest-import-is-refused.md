# An import that is too large for a transaction is refused

This bug is open. It is the cost of the fix of [widest-import-goes-in-steps](widest-import-goes-in-steps.md).

**How it shows.** An import of 250 KiB has entries for 150 partitions on one shard. It fails as `overloaded` on an idle cluster, against promise D25, with a message that says to send fewer entries. A whole volume would take it.
Nothing is imported, and no answer is wrong. The cluster splits volumes unasked, so a loader that sends full batches in no order can stop working as its volume grows. `gridlog import` is not affected.

It takes an import whose bytes times its participants on one shard pass about 32 MiB, or whose bytes times its shards pass 8 MiB. The participants are the home partition and the entries' owners, and all the holders of a
directory at whose quota the import stops. After a stale route they may include former owners too. A full batch may have about 120 on a shard, and 32 shards. With 480 on one shard, an import may have 38 KiB.

**Cause.** Every participant keeps a transaction's whole command, and after a restart they do not share it. So a batcher [refuses a transaction that would take more](wide-transactions.md).

**What was tried.** Carrying such an import out in steps was built, and gave wrong answers. These ways were considered, and none was built.

| Way | Why not |
| --- | --- |
| Higher limits | A full batch for 480 partitions takes 135 MiB on one shard. One tenant could then pass a small replica's memory limit, which was a worse bug |
| Send each owner only its own entries | That would fix it. But the log has one command for all participants, and a vote has at most one private reader. It needs a new kind of record, and changes to batchers, proxies and lanes |
| Keep entries hidden until a small transaction reveals them | That would fix it too. It needs new replicated state, with checkpoints, expiry and a memory limit, which must follow a range that is transferred |

**Test.** `a_full_batch_is_imported_however_many_owners_it_has` in `crates/cli/tests/data/routing.rs` is expected to fail.

**Upgrading.** `766c1b1c` accepted such an import, so the changelog has the step. With 150 owners on one shard, it took 4.6 s for 1,150 long names that are now refused at once. Each half is accepted under a new sequence number.
A half under the refused import's number is refused too, since that number has been used to withdraw it.
