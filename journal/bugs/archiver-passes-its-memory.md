# archiver-passes-its-memory

**Found by** an independent test of the archive.

**How it showed.** An archiver of 16 shards took 231 to 282 MiB as it caught up.

**Cause.** Each shard held its own 8 MiB of slots, their packed copy and a part of a base, and a name for every segment since its base.

**Fix.** All shards share 48 MiB for the journal, four bases are copied at a time, and one shard is listed at a time. Consecutive segments are remembered as one. The script then took 155 MiB.

**Test.** `the_journal_in_memory_has_one_bound_for_all_shards_and_none_is_starved`.

**Cost.** The first bases of over four shards take longer.
