# rebuilding-an-outvoted-stops-writes

**Found by** an independent test of [the flags of replicas](../replica-flags.md), which had caused it.

**How it showed.** An outvoted replica's folder was moved aside, as the manual says. The log was not trimmed while the replica was rebuilt, and writes stopped after 14 s.

**Cause.** The flag ends only once the replica has saved the present epoch. Until then trimming waited for its files, which were empty.

**Fix.** Trimming does not wait for a flagged replica that reports no dispute, and no slot from which the log could go on. So that this means an empty folder, a replica sends no report while it loads files that may be disputed.

**Test.** `the_log_is_trimmed_while_an_outvoted_replica_is_rebuilt_in_an_empty_folder`.

**Cost.** None.
