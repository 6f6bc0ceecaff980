# churn-passes-the-memory-bound

**Found by** an independent test of replicas.

**How it showed.** Files of one size were made and mostly deleted, and other sizes followed. Under a limit of 300 MiB the replica reached 553, and kept 510 for a state of 97.

**Cause.** Each survivor pinned a page of the allocator, which only blocks of its size can use.

**Fix.** Once the resident size exceeds the state by half of what the bound allows, the lanes move every leaf to a new allocation, in steps between rounds.
A load does the same, since a replay churns too. The seeded mix showed that: without it, a restart reached 394 MiB for a state of 104.
The case's peak is now 312 MiB, and 139 stay. See [One count of memory](../one-count-of-memory.md).

**Test.** The fault case of this name, and `compaction_goes_through_all_entries_in_small_steps_and_changes_none`.

**Cost.** During a pass a lane copies four bytes for each byte of a round, and at most 8 MiB at a time. Its effect on latency was not measured. Branches and the index of leases are not moved.
