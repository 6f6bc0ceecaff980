# A test of backups during moves failed now and then

**How it showed.** `a_backup_fails_if_a_volume_goes_and_comes_back_meanwhile` failed once on busy cores: the backup exited 0.

**Cause.** The test was wrong. It waited for a checkpoint to exist, but its own drain had already left one, of a single file. If the next had not been written yet, the backup read that file before the moves,
and then the journal up to a slot before them. Such a backup is sound. Leaving out the test's bulk data gives the same failure.

**Fix and test.** The test waits for a checkpoint that is later than the drain's. Its assertions are the same.

**Cost.** None.
