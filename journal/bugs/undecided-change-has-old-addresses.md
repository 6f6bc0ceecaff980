# undecided-change-has-old-addresses (open)

**How it shows.** By reading. A change of membership is undecided when a cluster is stopped and [given new addresses](readdressed-cluster-cannot-start.md). The first election finds the change and makes it, and it has the old addresses. A node that has started
once since the edit corrects them. One that has started twice, or with an empty folder, takes them, and cannot listen or be reached. No data is lost, and `[addresses]` with every member ends it.

**Cause.** A node keeps an edit only until its next start. It cannot simply keep it for good, since it could not tell this change from a later `member move` back to an old address.

**The fix that is left to try.** A membership could list the corrections that have been applied to it. They would then last, and reach an empty node, and a change that lacks one would be known to be from before it. That changes the log's format.

**Test.** `a_change_that_was_undecided_does_not_undo_new_addresses_after_another_restart`, in `crates/node/src/joining.rs`, which is expected to fail.
