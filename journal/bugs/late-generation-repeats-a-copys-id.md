# late-generation-repeats-a-copys-id

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** In a generation from 16 on, the log gave out an ID that an uneven restore had given to a directory. The rule for finding a generation from an ID also gave up to 31.

**Cause.** New IDs of directories were hashes in the upper half of all numbers, which generations 16 to 31 use.

**Fix.** They are now counted down from the end of the backup's generation, after those of copied files. A directory that the repair makes up takes one from its partition's own share, so hosts agree whatever their order of work. IDs that an earlier release gave out stay as they are, so a cluster that has some should stay below generation 16.

**Test.** `assert_no_guard_matches_twice`, in the random and fixed tests of uneven backups, now demands that no ID or version is beyond the log. The script that found it can no longer set itself up, since it looks for an ID from 2^52 up, and 300,000 renumbered directories now have none.

**Cost.** Two methods of `UnevenRepair` have changed, and hosts of two releases may not share an uneven restore.
