# dead-files-overfill-a-shard

**Found by** an independent test of replicas.

**How it showed.** A full volume that collects dead files was deleted, and the state went from 46 to 90 MiB under a limit of 48. Every other volume got `no_space`.

**Cause.** A dead file's row has a name of 18 bytes and two dates, so it is larger than a file with a short name. No delete is refused.

**Fix.** The store sums how much each file would gain, and a volume that collects reserves that (`Costs::reserved_bytes`). The state now stays at 46 MiB.
A reservation counts only up to [just under the limit](collection-stops-other-volumes.md). Otherwise turning collection on, or an upgrade, could stop every volume for memory that nobody has taken.

**What remains.** A volume may already be too large for its rows when collection is turned on, or when 0.2.0 is upgraded. It stops at once, but deleting it
faster than its collector works still overfills the shard. To refuse `collect_set`, the log would have to know the free memory. A reaper that waits for the collector would
cover only recursive deletes. The case shows this with `LATE=1`.

**Test.** The fault case of this name, and `deleting_files_that_are_collected_takes_no_more_than_was_reserved`.

**Cost.** Up to 36 counted bytes for each file with a short name, only in volumes that collect. No file takes more memory.
