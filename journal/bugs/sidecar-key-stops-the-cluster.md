# sidecar-key-stops-the-cluster

This bug is open.

**Found by** a reading of the documents.

**How it shows.** Whoever has a member sidecar's key can keep claiming that there is a later membership. Acceptors that have all restarted then elect no leader until the key is revoked or an operator vouches. The key can also flood the log, since proxy leaders do not enforce a sidecar's windows.

**Cause.** The claim may be true. A sidecar may be the only running node that saw a change, and acceptors that were restored from older disks would revive a past grid if they ignored it. That loses acknowledged writes, so they wait.

**Why it is open.** A claim could be told from a false one only if servers signed memberships, which is a change to voting and to the format. A time limit would trade data for availability.
The flood needs windows to be enforced where batches arrive. That belongs with the other limits of flow control, and we did not build it.

**Test.** `restarted_acceptors_elect_a_leader_despite_a_false_claim_of_a_later_epoch` is expected to fail. The flood has no test.
