# A write at a third of its cost, in the store

**The problem.** The lanes set the rate, and writes are 85% of their work, since each runs on three replicas. A study counted 9,100 instructions for a
write in the store alone, of which 490 changed the page. Its prototype, a second store for the twelve short operations, took 3,800 instructions and half the time on the same pages.
It proposed five steps: plans, spliced records, one climb, appended leases and branches in one allocation. It found no gain in groups of 64 writes or leaves of 32 entries, and slotted leaves took 119 bytes a file against 84.

## A review of that design

It was read against the code, by somebody who had not written it, with two questions. Can a hint, a plan or a layout make two replicas differ? Is a check of altered memory lost?
The answer to both is yes. None of these was run.

| Step | Finding |
| --- | --- |
| Plans | **A plan goes with its command only by order.** A lane announces commands that it then skips, as repeats or behind a lock, and runs held ones unannounced. Groups depend on the number of lanes. So one replica would write at another command's place |
| Plans | **Its two counters miss most of what ends a plan:** a compaction of the table, an emptied store that begins again from zero, a range transfer, a bulk insert, a partition that is replaced, and a separator that is shortened |
| Plans | **A path that resolves need not be valid.** A trash has a hidden name, and a rename can make a path too long. A replica with the hint would carry out what its peer refuses |
| Plans | Its decoder reads a length of two bytes, where the codec takes padded ones |
| Spliced records | It takes every number to have at most eight bytes. The end of a lease and a version below its ID can have ten. It is also a second copy of the rules |
| One climb | **Comparing names does not replace the link's checksum.** After `a0` is renamed to `a1`, the old hint still leads there, so one flipped bit makes `a0` exist again. No hashes need collide. The climb that charges also follows an unchecked parent, perhaps in a circle |
| One climb | It ignores reservations, and charges before a lack of memory has been judged |
| One climb | Directories of 128 bytes made a file take 70 bytes and not 67. Three charged sizes are written as `size_of`, so a new layout would change `size_bytes` |
| Leases | One token can have several files, and the order of the index decides results. Dropping the oldest chunk of a vector takes time in proportion to all the leases |
| Branches | The separators have no checksum |

So the work began from the other end: keep the one path and all its checks, and make each of its stages cheap.
