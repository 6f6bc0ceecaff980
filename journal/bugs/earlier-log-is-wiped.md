# earlier-log-is-wiped

**How it showed.** The log had begun again, and a replica came back with the only copy of the earlier log, in which one byte was damaged.
It found slot 1 at the acceptors and emptied its folder. All 600 names were gone, and `health` exited 0.

**Cause.** A replica learned its log only from a load that succeeded. A damaged one took whichever log the acceptors were in.

**Fix.** Every file names its log in a header, and a journal segment also in its file name, which no damage to the contents can hide. A load
reads all of those first, and reports the logs even if it then fails. The manifest and the journal tie the replica to their log, and so do
the snapshots if the manifest's header is damaged. If that is not the acceptors' log, the replica stops as `OF ANOTHER LOG`, and neither a wipe
nor a state transfer touches the disk. Snapshots with no manifest or journal are still only what an unfinished transfer left, and are discarded.

**Test.** Replica's `a_damaged_replica_of_an_earlier_log_is_neither_wiped_nor_copied_over`, with five kinds of damage, before and after the new
log is trimmed. The planted bug `damaged-disk-names-no-log` takes the fix out.

**Cost.** Such a replica now needs an operator, as an undamaged one always did. The formats change as in [stale-snapshot](stale-snapshot.md).
