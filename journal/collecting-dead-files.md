# Telling a store which contents are dead

**The problem.** A store must learn of every file that has gone for good, with no scan, and never of a live one. The trash served for that at first, and [leaked](bugs/permanent-delete-leaks-contents.md).
It also made every delete in a split volume a transaction with the home partition, and cost the collector two more writes an entry.

| Question | Option | Outcome |
| --- | --- | --- |
| Where dead files wait | In the trash, with no way past it | Rejected: the home would take part in every delete, and hold every dead file |
| | Each holder sends them to the home in batches | Rejected: one recursive delete would move a volume's worth of records to one partition, and a plain write cannot log a message |
| | In a queue in the partition that frees the record | Chosen. A delete stays one local write, and transfers move nothing |
| How a collector finds the queues | The home lists every partition that ever held the volume | Rejected: the list, and so each empty listing, would only grow |
| | A former holder tells the home that it has some | Rejected: a lost message would be a leak |
| | The home lists each new holder, and drops one that says it has nothing left | Chosen. A lost message costs one read in each listing |
| What names a blob | A ticket that `stage` gives out, with a deadline | Not built. A leased file in a directory of uploads has an ID and a deadline already, and a rename commits it |
| | The file's ID, or its data | Chosen |
| Data that `set_attr` replaces | Always reported | Rejected: a store that appends to a layout would be told of live chunks |
| | Reported on request | Chosen |
| Forgetting | By a number that each queue counts up | Rejected: a queue that is dropped and made again, or restored, could repeat a number, and a frozen collector would then forget what it never saw |
| | By the first and last key of a page, where a key is a log position and an ID | Chosen. It needs no counter |

The first design had a logged claim before erasing. It needed that because a ticket could still be committed after its deadline had been read. A row here is final from its commit point, so listing is a plain read.

A queue is a hidden directory. That gave it checkpoints, digests, audits, backups, moves between shards and memory limits with no new code.
Two traps came with that. The trash's notes are stored as files with their entry's ID, so emptying a trash would have reported them. And a directory sums its files' sizes, which for dead files has no bound.

An uneven backup can have a file dead in one partition and alive in another. Finding those would take a table of every file's ID, so such a restore turns collection off: it leaks, and loses nothing.

An independent review found that overwrites could fill memory without bound. A `set_attr` with data of the same length passed a stopped volume's check, and then queued a row with all the file's extended attributes.
Such a write now needs memory as a create does, and its row has only the old data.

## Figures

These are from the `quick` profile, on a machine that other work kept busy. The first table is two runs of `examples/disposal` with 2 million files. It times the state machine alone, without the log that paces the reaper.

| | Without collection | With it |
| --- | --: | --: |
| The reaper, in millions of files a second | 17 to 21 | 1.3 to 1.4 |
| Its median step | 0.2 ms | 0.7 ms |
| Its longest step | 0.6 ms | 18 ms |
| A delete | 0.8 µs | 1.8 µs |

A dead file takes 89 bytes until it is forgotten. At first the reaper queued each file on its own, and freed 0.4 to 0.5 million a second.
A `txn` in one partition took 5 to 6 µs while it cast votes, and takes 1.5 µs [by the rules of single writes](../crates/services/files/metadata/src/namespace/transaction/compound/plain.rs).

One replica with one lane then held a volume of 2 million files in seven partitions, and was offered 50,000 operations a second.

| Workload | The replica's CPU for an operation | Its busiest thread, in the last second | Transactions between partitions, in 400,000 operations |
| --- | --: | --: | --: |
| `one-volume`, two runs | 6.6 to 7.5 µs | 27 to 32% | 4,500 |
| `store`, three runs | 9.3 to 9.6 µs | 55 to 63% | 9,600 |

The aim is for `store` to hold 75% of the rate of `one-volume`. The highest rates have not been measured. Where lanes are the limit, these figures suggest about half.

## On a quiet machine, `store` held a fifth

That guess was wrong. `c9f9cac3` ran the two workloads alternately, three times each, on 32 quiet AMD EPYC cores. No answer was wrong.

```sh
TRIAL=2 scripts/figures.sh spread one-volume 20 800000 1400000 --files 4000000
TRIAL=2 scripts/figures.sh spread store 20 800000 900000 --files 4000000
```

| | `one-volume` | `store` |
| --- | --- | --- |
| Millions a second, with p99 within 20 ms | 1.68, 2.02, 2.02 | Two searches were stopped after 68 s without a result, and the third gave 0.38 |
| The last refusal, of 20 s at 800,000 a second while the volume spread | At 3.7, 4.5 and 3.8 s | At the end, in all three |

At 411,000 a second the p99 of writes was 20.2 ms, that of reads 5.9 ms, and no thread of a replica was over 55% busy. So trips through the log set that rate, and not the CPU.
A `txn` of several owners needs the home's grant if it grows a split directory. The client learned that from a redirect, which made five trips, and over 1% of writes went that way.
It now sends such a `txn` to the home at once, which makes three. In one run each of 700,000 operations on a busy machine, those redirects fell from 2,740 to 58.
**The highest rate has not been measured again.** We do not expect that change alone to reach 75%.

These were not tried:

- Let each owner spend its own escrow, as a plain rename does. That would make two trips, and take the home out of these transactions. It changes the votes, and so needs a new format.
- Give a `txn` of files with two owners a short way, as one with a single owner has. A profile of the replica is flat, with 10% in the allocator and 9% in encoding and decoding.
- Let a collector list all queues at once. One pass over 37 partitions took 350 ms, and collectors that overlap list the same pages.

## The reaper on a cluster

`scripts/figures.sh reap 5000000` ran after each of those runs. It deletes a directory that one partition holds.

| | Without collection | With it |
| --- | --- | --- |
| `gridlog rm -r` took, ms | 21, 17, 15 | 17, 16, 17 |
| Millions of files freed a second | 2.14, 2.29, 2.18 | 0.49, 0.48, 0.50 |
| The slowest write beside them, ms | 8, 6, 7 | 9, 8, 9 |

With collection a step freed only 1,024 files, and most of its 2.1 ms was the trip through the log. A step now frees up to 4,096, or fewer if their data is large.
On four cores of a very busy machine, with 2 million files, the old and new programs ran alternately: 0.22 and 0.19 million a second before, and 0.45 and 0.46 million after. The new program had other changes too, none of them to the reaper.
That ratio would give just over a million on the quiet machine, where it has not been measured.
