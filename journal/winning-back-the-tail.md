# Winning back the tail

[The bug fixes](cost-of-the-fixes.md) cost about a fifth of the highest rate, though they added little CPU. Undoing them one at a time showed two causes:

- [Hashing the stored results](bugs/stored-results-are-not-hashed.md) stopped every lane of every replica at the same slot, four times a second, for 2 ms on average.
- [Small shards wrote checkpoints often](bugs/shard-restart-replays-too-long.md), so the disk that the acceptors sync on took 35% more bytes.

Both are now cheaper, and no format changed. **The tail is only partly won back,** and near the peak the later checks of memory cost as much as was gained.

## The state hash

The hash covers each result at or above its session's floor. A renewal raises that floor in all partitions at once, so the hash visits every window: one for each session in each partition.
Each visit missed the cache to read the window's oldest result.

We timed the real `Results::digest` alone, on 125 partitions, 256 sessions and about 17,000 windows, with cold caches. Each figure is the median of 15 walks, in two or three runs on a busy machine.

| Design | A walk, in ms | |
| --- | --- | --- |
| As it was | 2.13 to 2.30 | |
| Prefetch each window's oldest result | 1.36 to 1.46 | Lost |
| Keep the lowest and highest number in the window | 0.70 to 0.79 | |
| **That, and prefetch the table** | **0.50 to 0.52** | Chosen |

Nearly every window lies wholly above or wholly below its session's floor, so its two numbers and its running checksum settle it. All four designs give the same value.
The cost is 16 bytes a window. The numbers decide no command's result, and an audit checks them.

Two designs were not built:

- **Hash one slice of the partitions at a time.** This was the plan, and it is unsafe as planned. A dispute between two replicas ends when a later hash agrees (`StateHashes::weigh`).
  The next slice would agree, and both would serve again while their results still differed. `gridlog verify` and the check of a replay compare one slot, so they would see one slice too.
- **One running sum for each partition.** A sum of the results above the floors changes with every renewal. A sum of all results ever stored does not, but it must be saved in snapshots and in freed partitions,
  and it would not show a result that was wrongly dropped.

## Checkpoints

A checkpoint was due once the journal had 32 MiB and was larger than the snapshots. But a restart replays on four threads, unless the writes are all to one partition.
The 32 MiB are now the commands that the busiest thread would replay. The whole journal is bounded at eight times that, for records that are not commands. That factor is a judgement, and was not measured.

A shard with one busy partition is as it was: it took 8 checkpoints in 2.47 million writes, against 10 in 2.98 million. `shard-restart-replays-too-long` passes unchanged.
A replica of a million files under the mix, restarted on four cores, served after 0.4 to 0.8 s in nine trials. At `766c1b1c` it took 0.4 to 0.5 s.

A first test of the rule failed because it gave the replica one command between two steps of the checkpointer. The estimate adds up each step's busiest partition, so it errs towards more checkpoints when writes are few and large.

## What each change gains

Four release builds ran in turn, four times, on a quiet machine of 32 AMD EPYC cores. The first is `dba42e56`. No answer was wrong or refused.

```sh
BENCH='--files 2000000' scripts/figures.sh hold larchmont 8 2100000 2700000
```

| Build | Writes' p99 at 2.1M/s, ms | At 2.7M/s | Replicas' cores at 2.1M/s | Written in a whole run, GiB |
| --- | --- | --- | --- | --- |
| Before | 11.8, 10.2, 10.7, 11.4 | 37.6, 29.2, 24.4, 22.7 | 10.69 to 10.80 | 15.5 to 15.8 |
| The shorter walk | 18.9, 9.9, 13.4, 12.6 | 28.7, 19.3, 36.4, 24.9 | 10.61 to 10.73 | 15.1 to 15.7 |
| The new rule | 11.0, 11.2, 9.9, 9.2 | 20.8, 17.2, 15.9, 32.6 | 10.16 to 10.28 | 14.0 to 14.1 |
| **Both** | **10.0, 8.8, 9.8, 8.2** | **17.8, 18.1, 19.0, 27.6** | 10.17 to 10.22 | 14.0 to 14.1 |

The rule is the gain. The walk alone shows none in the cluster. Beside the rule it took 0.1 to 2.4 ms off the p99 at 2.1 million in each round, and nothing at 2.7.
The whole cluster's CPU is unchanged, at 10.4 and 8.6 µs an operation: the log spent what the replicas saved.

**Against `766c1b1c` the result is mixed.** Another machine, which was slower, ran that and `3c758578` in turn. The latter also has every other change made between them, such as records with data.

| Build | Writes' p99 at 2.1M/s, ms | At 2.7M/s | Replicas' cores at 2.7M/s |
| --- | --- | --- | --- |
| `766c1b1c` | 14.8, 23.3, 23.1 | 37.2, 25.2, 50.8 | 11.11, 11.08, 10.96 |
| `3c758578` | 13.5, 12.2, 20.7 | 24.7, 35.7, **629** | 11.58, 11.73, 12.08 |

Neither held 2.7 million there. In the last run the new build fell behind, and its generator took a fifth more CPU than before too, so the host may have slowed. We did not trace that, nor search for the highest rate.

## The profile now

These are `perf` samples of three runs on that second machine: one shard of two replicas of four lanes, two batchers and two unbatchers, with a million files and the mix at 1.35 million a second.

| Share of all CPU | `766c1b1c` | `3c758578` |
| --- | --- | --- |
| Nodes' event loops | 39 to 40% | 37 to 38% |
| Lanes | 27 to 28% | 28 to 30% |
| The generator, with the client library | 22 to 23% | 23 to 24% |
| Votes and journals | 6 to 7% | 6% |
| Checkpoints and audits | 3.8 to 4.4% | 3.6 to 4.2% |
| *Across those:* the kernel | 43 to 45% | 39 to 42% |
| Its two functions that switch and wake threads | 18 to 19% | 15 to 17% |
| `memmove` | 5.0 to 5.6% | 4.7 to 5.2% |
| `read_all` and `Store::get`, which now [check pages](bugs/altered-entry-is-answered.md) | About 1% or less | 2.9 to 3.8% |

- **Checks of pages** seem to cost 2 to 3% of all CPU. They are inlined, so that is inferred from their callers. A check reads a whole leaf, where a lookup read a few lines.
- **[Audited checkpoints](bugs/altered-snapshot-replaces-the-good-file.md)** have used up the CPU that the new rule saved. In a smaller profile on a busy machine, decoding each record and finding it by name were over a fifth of that thread.
  We found no way to drop a pass and still catch the same faults.
- **The generator and the client library are flat.** No function of theirs has over 1.4%, and both already batch and prefetch. We changed nothing.
- **Encoding a payload for each recipient** is one `memmove` into that link's buffer. Saving it needs buffers that links can share, which is no small change.

## Next, in order

1. Stop waking busy threads. Switching and waking are a sixth of all CPU.
2. Relieve the batchers. Their busiest thread is about 70% busy at 2.1 million, against 50% for a replica's.
3. Build with profile-guided optimization.
4. Make the checks of pages cheaper. Try prefetching the whole leaf, and summing it with AVX2.
5. Share payloads between links, and write votes and journals with direct I/O.
6. Let a journal grow further if restarts allow. They take under half of their 2 s.
7. Look at replicas' folders less often. The acceptors' `neighbours` threads took 2% of the CPU at 120,000 operations a second.
