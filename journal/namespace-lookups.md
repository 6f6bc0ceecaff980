# Finding a directory

The first namespace walked each path from the top. We expected under a microsecond for a `stat` at
20 million files, and measured 2.7 µs, against 0.53 µs when everything fitted in the caches. Each
level was three dependent misses: the directory, the head of its page, and the entry.

One thread, skewed popularity, 32 operations announced at a time, on a machine shared with builds:

| | `stat` | `list` | `set_attr` | `create` or `delete` |
| --- | --- | --- | --- | --- |
| Walk from the top | 2.74 µs | 3.55 | 4.02 | 4.33 |
| The same, after walking all 32 paths abreast with plain loads | 1.76 | 2.65 | 2.54 | 2.89 |
| Hints | 1.59 | 2.18 | 2.19 | 2.58 |
| Hints, and prefetch instructions | 0.75 | 1.20 | 1.40 | 1.70 |

The last two rows also have a path check that vectorizes, and a table with fewer indirections.

Walking abreast did everything twice, which cost 0.3 µs even with warm caches, and a plain load
still has to finish before the processor can get far past it.

An index from whole paths to directories would be one miss, but renaming a directory would have to
rewrite or drop everything below it. So the index holds only *hints*. A hint is checked by climbing
from the directory that it names and comparing names with the path, at one miss a level, over the
same records that a write is about to charge. A wrong or missing hint costs the old walk. Nothing
ever invalidates hints, a clone starts without them, and a table that was too small was dropped rather
than rehashed ([now only a large one is](a-cheaper-replica.md)). Names in the directory records and the hints together cost 3.3 bytes a file.

The prefetch instruction is the crate's one `unsafe` line. Prefetching halves the time of a cold
`stat`, and adds up to 0.15 µs to a warm one. Groups of 16 gave 0.64 to 0.75 µs for a `stat`, and
groups of 32 gave 0.59. In one directory of 20 million entries it gains nothing, probably because
the branches are then searched twice.

## Checks

Log time is rounded down, and an independent review saw that a lease which ended at
`log_ms == start + term` could be up to a millisecond short. It now lives through that millisecond.

The tests, the comparison with Linux among them, passed on their first run, so we broke the code to
see that they could fail. Dropping the check that a rename's source is not below its target failed
one, and so did trusting forged facts. Trusting hints unchecked made the suite hang.
