# queue-is-left-without-a-collector

**Found by** the simulator, in one of 2,000 new seeds: `gridlog-sim --tree --seed 91300618`. It has not been tried on real processes.

**How it showed.** A partition that held no part of a volume still had a queue of dead files for it. The volume's home did not collect, and listed no source.
No collector would find that queue, so the contents of any files in it would never be erased.

**Cause.** The fix of [dead-files-outlive-their-volume](dead-files-outlive-their-volume.md) brought it, so no release has it. A `collect_set` needs every partition that has a queue, also a former holder.
The test for that matched `Op::CollectSet`, and not the new forced form. So a forced `collect off` could commit without a former holder, which kept its queue.

**Fix.** The test matches the operation's general form.

**Test.** `a_forced_end_of_collection_needs_a_former_holder_that_has_dead_files`, in place of the test that replayed the seed.
