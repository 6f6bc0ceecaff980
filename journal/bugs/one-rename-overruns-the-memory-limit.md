# One rename took a replica past its memory

**How it showed.** An empty directory that was spread over 200 partitions was renamed to a path 2,000 names deep. A replica with a limit of
64 MiB went from 29 to 408 MiB, and every other volume on its shard got `no_space`.

**Cause.** Each holder adds a placeholder of about 1 KiB for each directory above the target. Nothing counted those, and only the target's owner was
asked whether it had room.

**Fix.** The home partition refuses a rename that could add over 16,384 placeholders, as `cross_volume`. A smaller one is
[paced](burst-of-renames-overruns-the-memory-limit.md) like other growth. A stopped holder says in its vote if it would gain more placeholders
than it loses, and so does a stopped home that would gain routes. The rename then gives `no_space`, so a series of small steps stops too.

**Tests.** `no_rename_gives_its_holders_more_placeholders_than_the_limit`,
`a_holder_that_is_out_of_memory_refuses_only_the_renames_that_would_make_it_larger`,
`a_home_that_is_out_of_memory_takes_no_routes_from_another_volume`, and the case of the same name.

**Cost.** A directory with 480 holders moves at most 34 levels down in one rename. A journal of format 2 is replayed without these rules.
