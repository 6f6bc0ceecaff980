# A removed node's key keeps a cluster from recovering

**How it showed.** An independent review of [past-grid-comes-back](past-grid-comes-back.md) found it, and it was never in a release. After a power cut, the holder of a removed node's key kept claiming
that there was a later membership, and no leader was elected. Such a key is promised to cause a delay of 6 s at most.

**Cause.** That fix lets a stranger's claim stop the elections that believe restarted disks, for as long as it is repeated. A removed node's key can claim any ID that is no member's, and so passed for a new member.

**Fix.** A membership keeps the names of the nodes that have been removed, and a certificate proves its name. A claim under such a name counts only for the first 5 s, as it did before.

**Test.** The script `a_removed_nodes_key_holds_up_the_recovery_from_a_power_cut_only_for_a_while`, with the planted bug `removed-key-disputes-the-epoch`.

**Cost.** The membership grows by one name for each node that is removed, until that name is used again. A new node that is given a former name is not believed for longer than 5 s by a past grid that knew its namesake.
