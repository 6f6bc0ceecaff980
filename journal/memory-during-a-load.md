# Memory during a load

## The problem

`one_volume_cannot_take_all_of_256_mib` failed on another machine. The replica that had been down, and then caught up,
was resident in 399 MiB, against a bound of 384. Our [earlier measurements](memory.md#holding-the-process-to-its-limit)
had found at most 321 in seven runs.

Run alone, the test passed 24 times out of 24: on 8 and 32 cores, on a disk and in memory, and with up to 30 ms added to
a checkpoint's syncs. Beside other tests it failed in 2 of 7 runs, with 395 and 423 MiB, and the test with eight volumes failed
once, with 386. A temporary allocator logged the live bytes beside the resident size every 3 ms. All three peaks came at
the end of a load that followed a state transfer, and there were two separate causes.

Our first guess, from reading the code, was a third: that copies made during a checkpoint escaped their guard. They could,
and that is mended below, but it caused none of the failures.

## The old state stayed resident beside the new

In both failures with one volume, the replica had begun to catch up from a peer's journal, had built most of the state, and
then needed a state transfer after all. The load dropped the old state first. Yet the process went from 300 MiB with 193 live
to 420 with 206 live. So about 170 MiB were free and could not be used.

In mimalloc, a thread owns the partly used pages that it allocates from. What another thread frees there stays in the page
until the owner collects it. The lane had built the state, and a checkpoint's copies had left holes in most of its pages. The
checkpointer then freed the state, while the lane sat idle and four other threads loaded the new one. The thread that returns
free memory to the system could not see those pages either. None of this depends on the limit being small.

| Option | Why not |
| --- | --- |
| Limit the pages that a thread may take back (`page_max_reclaim = 2`) | It needs no code, and writes took as long. But after churn, 4 million files took 74.3 to 74.8 bytes each, against 71.1 |
| Load on the lanes' own threads | A replica with one lane would load on one thread. Small rounds also build state on the node's event loop |
| Drop the state when the transfer begins | Migration tasks may still look at the lanes then, and the owners would have to collect all the same |
| **Discard the state in a job of its own, and have every owner collect before the load** | Chosen. It costs nothing outside a load |

`Job::Unload` drops the state. The event loop collects its pages as it assigns the `Load`, the lanes collect theirs, and the
checkpointer waits for them and returns the memory to the system. The event loop pauses for as long as it takes to walk its own
share of the freed blocks. We have not measured that pause for a large state.

`replica/tests/unload.rs` builds 128 MiB on each kind of thread. Without either collection, all of it stays resident. We also
froze a real replica at 235 MiB until it needed a transfer. Six runs peaked at 295 to 342 MiB before, and six at 253 to 269 after.

## A partition was loaded twice

In the failure with eight volumes the memory was really in use: 322 MiB, for a state that took about 200. A checkpoint decides
at its start which partitions are small enough for a bundle. During an import they can be large by the time the bundle is written.
The next checkpoint gave them files of their own and left the bundle as it was. A load then read every file, and only afterwards
dropped the older copies.

| Option | Why not |
| --- | --- |
| Look at the sizes again just before writing a bundle | A partition can still grow while the bundle is written, and a transfer mixes two replicas' files |
| Give each snapshot in a bundle a length, so that it can be skipped | Snapshots are streamed, so the length is known only afterwards. It would also change the format |
| Keep the newer copy as each is read | Both are in memory until the second has been read |
| **Read the bundles first, and let each other file's header decide which copy to drop** | Chosen. Two copies never exist, whatever is on the disk |

The price is that a shard with one huge partition and very many small ones loads the two kinds one after the other. A checkpoint
now also rewrites the bundle that a partition leaves, so the old copy is not read or transferred for ever.

## The copy guard went by old sizes

The guard makes writes wait when a checkpoint's copies take the process to a ceiling. It was armed from the sizes at the start
of the checkpoint. We saw one begin at 2 MiB of state and end at 258. The guard now takes the size of each clone as it is
made, and the size of the state from the lanes' latest measurement. That adds one store to each measurement, and nothing to a request.

## What can add to the peak

In MiB, at a limit of 256. Code and threads take 27 throughout, and the state up to 288 with its grace.

| While | Beside the state | Bounded by |
| --- | --- | --- |
| Files are transferred | 16 chunks, 4 in all. The old state is still there, and does not grow | The download's window |
| Snapshots are read | About 0.5 for each of four threads, and 2 more for a file of over 256 MiB | The block size. The old state has gone, and no partition is there twice |
| The journal is replayed | Four pages ahead and two in hand, of about 1 each | Half of the journal's backlog |
| A peer's journal is read | 16 pages of 0.5 to 1, and one slot more in each | The window |
| Slots are applied | 8 in the learner, three rounds of 0.5, and 8 + 8 for the journal | `Budget::slot_buffer_bytes` |
| A checkpoint is written | Copies, until the process has 304, or up to 336 if the state is in its grace | The copy guard |
| Always | Holes in the allocator's pages: about 15 after a load, and 75 after deleting a seventh of the files | Nothing: it is measured |

All large buffers together never took more than 35 in these runs. One case remains in which a load can pass the limit. Snapshots
are of different slots, so if one volume is emptied and another filled between two of them, the load holds both at their largest
until the replay reaches the deletes. We have not seen it happen.

## Results

The highest peak of any replica in each run, in MiB. The 44 runs after the change were on 2 cores (6 runs), 8 cores (10) and 32
cores (28). Of them, 17 kept their files in memory, and 8 of those had 10 or 30 ms added to a checkpoint's syncs. The machine's load
average was 20 to 110.

| Test | Bound | Runs before | Worst before | Median after | Worst after |
| --- | --: | --: | --: | --: | --: |
| One volume, limit 16 | 144 | 7 | 76 | 68 | 79 |
| One volume, limit 64 | 192 | 7 | 128 | 113 | 129 |
| One volume, limit 256 | 384 | 31 | 423 | 311 | 327 |
| Eight volumes, deletes and a second fill, limit 256 | 365 in the test, 384 by the formula | 7 | 386 | 328 | 344 |

The last test has the least slack. Its peak is the holes that the deletes leave, plus full buffers during the second fill. Two
settings of the allocator did not lower it: with `page_max_reclaim = 2` the median of six runs was 337, and with
`page_reclaim_on_free = -1` it was 341.
