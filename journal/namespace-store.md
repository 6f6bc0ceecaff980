# How the namespace is stored

A replica must hold a file in 80 resident bytes, clone itself in constant time for checkpoints, and
do nothing whose cost grows with a directory or a subtree.

All figures are from one thread of a 32-core Xeon VM that other builds and tests were saturating
(load average 55 to 100). The memory figures repeat to a few tenths of a byte. The times are rough:
one run at the worst of the load was up to four times slower than those shown.

```sh
cargo run --release -p gridlog-metadata --example measure -- 20
git switch --detach 766c1b1c && cd tools/store-comparison && cargo run --release -- 8   # deleted since
```

The namespace has 1,000 volumes, paths of about six names, random names of 12 to 40 bytes, and
directories of Pareto size with a mean of 25. A turnover replaces every file with one of another
name. A time is for a whole request, from decoding it to encoding the answer.

## The design

Each directory has its own copy-on-write B+tree, and most are one page. A page is a single
allocation that grows and shrinks with its contents, so a half-empty one wastes nothing and there is
no fill factor to manage. Directories live in a copy-on-write table and entries name them by place,
so a move touches nothing below it. Each keeps its use, so a write climbs its ancestors and a new
quota counts nothing. A record is stored as clients receive it, which costs about four bytes a file
more than flags for the usual values would, and lets `stat` and `list` answer by copying.

One tree for the partition, keyed by parent and name, was the first plan. It was not built: it
stores the parent in every key, and descends from its root once for each name in a path.

## Against RocksDB

RocksDB 10.4 had the easier job. It was keyed by parent and name, found directories by whole path in
a hash map, and kept no quotas, leases or digest. Its log and compression were off, it had Bloom
filters and a 2 GiB cache, it was fully compacted and scanned before the first timing, and its
background threads were not counted. 7.8 million files, skewed popularity:

| | This store | RocksDB, compacted | RocksDB, after one turnover |
| --- | --- | --- | --- |
| `stat` | 0.6 µs | 4.2 µs | 7.5 µs |
| `list`, up to 100 | 1.0 to 1.3 µs | 8.2 µs | 32 µs |
| `set_attr` | 1.1 to 1.3 µs | 6.6 µs | 10 µs |
| `create` or `delete` | 1.5 to 2.0 µs | 7.1 µs | 8.9 µs |
| Bytes a file in memory | 68; 71 after three turnovers | 25 before its cache was filled | 200 |
| Bytes a file on disk | 51 | 65 | not measured |

RocksDB's memory is mostly its cache, and could be set far lower at the price of disk reads, which
we did not measure. It would be the choice for a namespace that cannot be held in memory. Ours can,
and at the peak a microsecond an operation is four cores.

## At 20 million files

| | The mix's shape | All in one directory |
| --- | --- | --- |
| Resident bytes a file | 67.9; 69.0 after three turnovers | 59.1 |
| `stat`, skewed and flat | 0.69 and 0.95 µs | 0.87 and 1.2 µs |
| `list` | 1.1 and 1.2 µs | 1.7 and 2.0 µs |
| `set_attr` | 1.3 and 1.3 µs | 1.8 and 2.0 µs |
| `create` or `delete` | 1.8 and 1.6 µs | 2.6 and 2.3 µs |
| Checkpoint | 50.8 bytes a file, 11.7M files/s | 48.8 bytes, 7.6M files/s |
| Restore | 2.7M files/s | 2.7M files/s |

`--example shapes` times what must not grow with a subtree. With 20,000, 2 million and 20 million
files in a directory, moving it took 0.6 µs and a quota above it 0.1 µs. Its first page took 0.4 µs
once the first 90% had been deleted, and 0.9, 0.4 and 0.4 µs before.

We aimed at 1.2 µs a write, and missed it on this machine. `namespace-lookups.md` has the rest.

## Eight bytes that cost a tenth of the memory

Pages ask for exactly one of mimalloc's size classes, so that rounding becomes room to grow. The
records added up to about 66 bytes a file, yet the process held 75, and 79 after a turnover. We
guessed at fragmentation or huge pages, but purging at once gave 76 and no huge pages gave 74.
Counting in the allocator showed 66.0 bytes requested and 74.6 handed out: mimalloc adds room for
alignment to a larger request, so an exact fit fell into the next class. Asking for 8 bytes less
brought 74.9 down to 67.3.

## Limits

The table of directories never shrinks: a deleted directory's place waits for the next `mkdir`, and
`size_bytes` does not count it. A lease that runs out stays in its record until the file next changes.
