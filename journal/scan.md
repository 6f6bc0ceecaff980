# A recursive list

## The problem

A trial of 0.3.0 as a storage provider would use it found that `export` took 163 and 198 s for 2.1 million entries in directories of 20, and under 4 s for a
million in directories of 1,000. Each directory cost a round trip. A front for S3 needed 55 to 127 lists for 1,000 keys. With 128 lists in flight Python still took 35 s,
so listing ahead would not have been enough. The same trial sketched `put` and `prune`, which were left out because they could lose data.

## Decisions

**A page is one ordinary read of one partition.** It walks depth first, and stops at the first name that another partition could own. Joining parts by a logged read, as a
list of a split directory does, would give full pages, but would put every page of a spread volume through the log. So a page may be short or empty, and `next` says where to go on.

**The cursor is a path, and is inclusive.** It needs no state in the replica, survives moves of ranges, and a caller can make one up, as S3's `start-after` needs. Walk order is byte order with `/` as the
least character, so the paths with one prefix are consecutive, and a prefix costs only a comparison. Two cursors are not paths: `a` and the character 1 is just past `a`'s subtree,
and a range's boundary may hold a slash, which becomes `0`.

**No write decodes as a scan.** A new variant of `Op` would also decode inside a command or a transaction's step, where 0.3.0 finds malformed bytes. Both end as `invalid`, but they lock, charge and
record differently on the way, in about ten places. Instead of a test of the format in each, `Op`'s decoder refuses the variant, and only the path of reads has another. So the log's format has not changed.
`export` still waits for format 6 before it scans, since until then a replica may be old.

**A directory beyond 4,096 bytes of path fails the scan.** Passing over it would be a silent omission, and going in would need cursors of any length. `export` reports it and goes on, as before.

**`/` cannot be scanned.** Each volume would take two pages, one of them from the catalogue, which is no better than listing `/`.

## Figures

1,050,000 entries in directories of 20. The cluster and the client shared two cores of a machine with a load average of about 70. Three runs each, in seconds:

| | Before | After |
| --- | --- | --- |
| `export` | 18.1, 15.7, 14.9 | 1.05, 1.10, 1.16 |
| Its own CPU | 3.1, 2.8, 2.8 | 0.69, 0.71, 0.74 |
| `find` | 18.7, 15.8, 15.7 | 1.05, 1.10, 1.20 |
| Python's `scan` | | 1.3, 1.1, 1.7 |
| Go's `Scan` | | 1.4, 2.1, 1.9 |

`export` also reads each page while it prints the last. That was not timed by itself.

## What stands in the way

`export` spends 0.7 µs of its own CPU on an entry, so one thread cannot pass 1.5 million a second. A page has at most 4,000 entries, so at a round trip of 80 ms one scan gives at most 50,000 a second.
Scans of different prefixes can run side by side. The simulator's clients and the judge of histories do not send scans. A random test holds every partition's pages against plain lists.
