# damage-goes-unnoticed

**How it showed.** In seed 10759805 a replica ran on with a damaged file, and the log was trimmed on its word. Its peer was damaged much later,
and slots were lost. The guarantees were then changed to say that damage may go unnoticed until a restart, and the simulator's budget was
narrowed to match. So damage could pile up on all the replicas of a shard for months, with `health` saying that all was well.

**Cause.** A running replica never read its own files, unless a peer or a backup asked for them.

**Fix.** The *scrubber* reads every file that a restart would need, past the page cache, whenever the checkpointer has nothing to write. It
compares snapshots, bundles and the manifest with the hashes that they were written with, so it also finds a file that has been removed or has
gone back. It checks the journal frame by frame. What it finds lowers the durable slot, shows in `status`, and is repaired from memory, as in
[damaged-journal-is-kept](damaged-journal-is-kept.md). The sentence is gone from the guarantees.

No design can notice damage at the instant at which it happens, so a disk is still bad from then until its repair. That time is now one pass and
one checkpoint, and needs no restart. The simulator's budget follows: a harmed replica is good again once its own process has completed a clean pass.

The scrubber has two settings of its own. The checkpoint's pace cannot serve, since that is set to finish quickly, and this work never ends.

**Test.** Replica's `damage_to_any_file_of_a_running_replica_is_found_and_repaired_without_a_peer`, and the simulator's
`a_disk_is_good_again_without_a_restart_once_its_damage_has_been_found_and_repaired`.

**Cost.** Up to 4 MiB a second of reads on each replica, so a pass takes at least four minutes for each GiB on disk. A small state is read every ten seconds or so.
