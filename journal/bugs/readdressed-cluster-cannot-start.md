# readdressed-cluster-cannot-start

**How it showed.** A stopped cluster's machines got new addresses, and the operator edited `cluster.toml`. If the membership had ever changed, every node exited with
"cannot listen on" its old address. `member move` needs a leader, and a backup from replicas called the old addresses too.

**The cause.** After the first change, a node took all addresses from the log and none from the file.

**The fix.** A node corrects the addresses in every membership that it takes, and passes on the corrected one (`protocol/src/readdressing.rs`). So clients and backups
need no change, and the next change of membership logs the new addresses. Nodes could already differ in their addresses before the first change.

The file must not simply overrule the log, or an old file would undo a `member move`. So a folder keeps the first membership as the file had it at the last start, and only
an edit counts. It applies while the log has the address that was edited away. A member that was added or moved has no such line in the file, and goes in the new table `[addresses]`.
That does overrule the log, so the commands refuse to give a listed member another address. [The procedure](../../docs/changing.md#new-addresses) is in the guide.

Two later fixes complete this one: [undecided-change-has-old-addresses](undecided-change-has-old-addresses.md) and [new-addresses-make-replicas-diverge](new-addresses-make-replicas-diverge.md).

**The tests.** `cli/tests/data/readdressing.rs` follows the procedure twice, with a quorum of later members, two stale caches and an empty folder. It also takes a backup from replicas,
and moves a node back to its old address. The case `readdressed-cluster-cannot-start` of the fault suite failed before.

**The cost.** Each folder has one more file, `first-membership`. A file with `[addresses]` is refused by earlier releases. No message changes.
