# A replaced process returns as a voter by skipping an epoch

**How it showed.** An independent review of [the fence](replaced-host-wakes.md) found it, and it was never in a release. A change of membership was proposed, and before it was
known to be chosen, an election named a new process for one seat. The change listed the old process, which so held the seat in the next epoch and helped to choose a write. The new process
missed that epoch, heard of the one after it, and entered that as a voter without the write.

**Cause.** The new process's name was higher than the old one's, and was on the other acceptors' disks. The next epoch's first election merged it into its roster, and the next change
carried that roster on. So a name from one epoch overruled the entry that ended that epoch.

**Fix.** A candidate takes from the acceptors' rosters only the names that were given in its own epoch. For earlier ones the membership decides. That is safe because only the incarnations
that the entry lists enter the epoch as voters. Any other must be named anew in this epoch, and that name is merged as before.

**Test.** The script `a_process_that_was_named_while_a_change_was_chosen_does_not_return_by_skipping_that_epoch`, with the planted bug `names-outlive-their-epoch`.

**Cost.** None.
