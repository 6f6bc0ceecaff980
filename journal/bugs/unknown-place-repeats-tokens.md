# unknown-place-repeats-tokens

**Who found it.** An independent test of suspected wrong answers.

**How it showed.** A replica was down during a backup, which was later restored. That replica was then salvaged alone to another place. Both restores took generation 1. In a second form, a cluster that was restored from a
backup of release 0.1.0 knew nothing of that release's other backups, and its own backup repeated their generation.

**Cause.** A backup took the places that the answering nodes knew for all that there are.

**Fix.** Two backups that each reach a majority of the replicas have one in common, so the later hears of the earlier. A replica with an empty folder does not count. A backup that reaches fewer adds to its places an address
that leads nowhere, so its restore asks for `--generation`. Restored clusters inherit that address, and get it too if their backup had no places at all. It is not linked into the folder of records, so other backups there are not affected.

**Options.** A new field in the manifest would make release 0.2.0 call the backup damaged. With the address, that release asks for a generation as well. Demanding every replica would have made each salvage with one lost machine ask.

**What remained.** A backup that reached few replicas could be unknown to a later one that reached the others. So that fix was deleted, and [the operator gives the generation](../the-operator-gives-the-generation.md).

**Test.** `a_backup_that_most_replicas_never_heard_of_does_not_have_its_generation_repeated`.
