# uneven-restore-skips-the-trash

**Found by** an independent check of recorded histories.

**How it showed.** A volume got its trash between the ends of two shards. After the restore, deletes on the shorter shard were permanent.

**Cause.** The repair left the holders' flags as they were.

**Fix.** Each home claims its volumes, and says which keep a trash. Every holder takes its word. A cluster that 0.2 restored is [repaired by format 5](collector-turns-the-trash-off.md).

**Tests.** `a_holder_that_missed_the_trash_being_turned_on_still_uses_it`, and [the random test](uneven-restore-panics-on-a-trash.md).

**Cost.** The restore holds each volume's own record in memory.
