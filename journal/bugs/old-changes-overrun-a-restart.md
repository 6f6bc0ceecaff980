# old-changes-overrun-a-restart

**Found by** an independent test of replicas.

**How it showed.** Under a limit of 256 MiB the replica stayed below 323, and its restart reached 453. The excess grew with every volume that had once been busy.

**Cause.** A snapshot holds its partition's changes and results. Dropping those from memory did not count as a change, so a quiet partition's file kept them for good.

**Fix.** A partition counts what it drops, and is saved again once that is a sixteenth of its size. A load also trims the feed as it reads, and sweeps the results of each
snapshot that is not ahead of the manifest. That covers the files that 0.2.0 has left, and has them rewritten.

**Test.** The fault case of this name, and `a_quiet_partition_that_has_lost_its_changes_is_saved_again_and_a_load_trims_its_old_file`.

**Cost.** A partition that falls quiet is written again in the checkpoints during which it shrinks.
