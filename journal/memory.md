# Where a replica's memory goes

All figures are from one machine that was also building and testing, at a load average of 14 to 55.

## The soak's leak was in the generator

The generator forgot a file whenever its delete, rename or `stat` was refused, and made another. To show it, we ran
the soak's mix on a million files at 150,000 a second, froze the replicas for 0.45 s in every 1.15, and summed the
volumes' names. Both generators had 3.8 million requests refused, against servers of the same build.

| Names added, after about | 30 s | 60 s | 90 s | 120 s |
| --- | --- | --- | --- | --- |
| `572884e` | 31,216 | 56,471 | 78,459 | 96,274 |
| With `103c426` | 7,239 | 7,371 | 7,109 | 7,248 |

A refused request now puts its name back, which also checks that it had no effect. A name in doubt is deleted in
a create's turn. In a delete's turn, our first plan, it would have left the creates ahead by as much as before.

`scripts/soak.sh 24` then passed, at `cbfb44a` with the change of `4351dd1`. The state stayed at 150.4 to 150.8 MiB.
The replica took 212 to 216 MiB in minutes 5 to 12, and 219 to 224 from then on. The failed hour's disks had grown
by 30 MiB, which suggests some 280,000 files a shard, or 20 of its 36 MiB. The rest we take for holes, as below.

## Churn

A temporary probe walked the allocator's pages and summed them by size. Of 1,625 MiB for 20 million files after
four turns with stalls, 1,338 were in use, 152 were holes in the allocator's pages, and 135 were code, the ends of
those pages and free memory. Nothing grew that had no bound, but each burst leaves its mark.

- **A directory took 128 bytes,** and there is one for every 20 files. Its limits and any long name are now out of
  line, and it takes 96. That saved 1.6 bytes a file. In six pairs of runs of `--example measure -- 8` neither
  side was steadily faster, but they varied by 30%, so a small cost is not ruled out.
- **Leaves split and hardly ever joined,** so they drifted to smaller sizes and left holes among the larger. After
  three turnovers of 4 million files, joining below 16 entries gave 74.3 bytes a file and rising, below 24 a level
  72.7, and below 28 it gave 73.8. It is now 24.
- **A stall made every client's window of results long,** and a busy window never shrank. The sweep now shrinks it.
- **Free memory was given back at the height of a burst,** when little was free. It is now given back 10 s later too.
- **Some of the rise is the benchmark's.** Each turn leaves the files that its generator held, which the figure does
  not count, and 256 sessions whose results stay for 90 s. On 10 million files those took about 20 MiB a turn.

Two of mimalloc's options made it worse, on 8 million files: never abandoning full pages gave 107 bytes a file, and
reclaiming across threads 97, against 92.

The figure went from 80.8 to 80.1 at 800,000 a second, so **the target is still missed** there. At 400,000 it is
level at 77. Not built: a pool of spare pages that all lanes share, and a last renewal when a client hangs up.

Eight turns on the quiet machine, at `8f93987`, ended at 82.2. It rose most in the first two, and in those that refused load.

## Churn levels off

Eight turns were too few to tell a leak from a slow rise. These runs had a million files, one replica with two lanes, and 200,000 creates and
deletes a second, in the development build on four cores of a busy machine.

| After turn | 0 | 2 | 4 | 6 | 8 | 10 | 15 | 20 | 25 | 30 | 32 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| State, MiB | 71 | 95 | 112 | 138 | 163 | 171 | 162 | 164 | 142 | 162 | 145 |
| Resident, MiB | 124 | 170 | 188 | 223 | 254 | 292 | 300 | 293 | 295 | 280 | 282 |

Each turn is a new benchmark of 10 s, which leaves 256 sessions open. `replica_result_bytes` rose by 15 and 8 MB in the first two turns of another run, which was
nine tenths of the rise in the state. The rise ends after nine turns, which is the sessions' TTL of 90 s. Those results count against the memory limit and their tenant's share.
Each turn also leaves about 6,000 files behind, which the figure for each file does not count.

One benchmark of 300 s, under a limit of 128 MiB, made and deleted 22 million files. The replica took 136 to 140 MiB for the first 140 s. Then other work
was put on its cores, and the stalls took it to 151. Its state stayed between 84 and 92 MiB. So nothing leaks with the number of operations, and what a burst leaves is
a small part of the 128 MiB that the bound allows beside the limit.

## A full shard

`crates/cli/tests/data/full.rs` fills a shard whose limit is 256 MiB. Its first run found a replica resident in
455 MiB, with a state of 269.

- The buffer of chosen slots and the journal's backlog could each take 128 MiB, and a replay 64, whatever the
  limit. Under a limit of 2 GiB they now shrink with it.
- The state was measured twice a second, in which an import can add hundreds of megabytes. It is now also measured
  after each 256th of the limit has been applied.
- A replica that was catching up gained over 100 MiB of free memory between two looks at it, and reached 439. It is
  now looked at eight times a second, and the most in eight runs was 397.

The test first allowed 365 MiB, the machine on which 256 was the default limit. That could not be met, since code,
threads and spare memory do not shrink with the machine. So the default now leaves at least 256 MiB beside the
state, and the test allows 192 of those. The limit is on the state, and the process is larger.

That was the wrong answer: it changed a test to fit the system. The next section puts the 365 back.

## Holding the process to its limit

A temporary allocator counted live bytes, small and large apart, beside the resident size, every 5 ms. The machine's load
average was 20 to 70. In the worst replica of one run of `full.rs`, 397 MiB were 14 of code, 225 of small objects,
35 of buffers, and **123 that nothing was using**. So our earlier guess, that fixed costs made 365 impossible, was wrong.

| Cause | How we knew | What we did |
| --- | --- | --- |
| Huge pages, and free memory kept until the process had grown by 64 MiB | Without huge pages alone, the peak was 354 | Under a limit of 1 GiB: no huge pages, and free memory goes back after each 4 MiB of growth past the limit. Peaks of 320 and 345 |
| Copy-on-write during a checkpoint | With one volume, small objects went from 208 to 287 MiB, and the process to 379 | Writes wait for the image once the process is at a ceiling. Peaks of 308 and 310 |
| Buffers of slots | Large objects reached 65 MiB | Halved under a limit of 1 GiB. They reached 41 |
| Holes after a load | A restarted replica gained 90 MiB while its live bytes gained 35, and reached 348 | Loading made every leaf the same size, so all outgrew their size class together and nothing reused the holes. Leaves are now loaded with 33 to 63 entries. Peaks of 314 to 334 |
| Writes that run before a stop is logged | 900 importers of short names took a state from its stop at 241 MiB to 287. At a limit of 64 they took the other tenants' grace as well | A limit on bulk commands in each 100 ms of log time. The state reached 242, and 62 |

For copy-on-write we also weighed abandoning the checkpoint, which under steady load would never finish, and counting copied
pages exactly, which each state machine would have to do on its hot path. The resident size is the thing to be bounded, and it is
read only while a large file is being written on a nearly full replica.

For bursts, a size cap for each partition in the log would be exact. But it needs sizes that are the same on every replica,
and a stale cap would refuse writes with memory to spare. The rate limit needs only the log, and only delays. Its cost is that
refused commands are logged again: those 900 importers took 28 to 47 s to fill a shard, in a run made before stopped
partitions were exempted from it. `gridlog import` keeps 8 commands in flight, and 3 million files took it 2.2 s at a limit
of 256 MiB both with the rate limit and without.

With a large limit, the buffers, huge pages and the allocator are as they were. The same import took 2.2 to 3.1 s before and
2.3 to 2.6 s after, in three pairs of runs of the development build.

The highest peak of any replica in seven runs, three of them on two cores, at a load average near 70:

| Workload | Limit | Peak | Bound |
| --- | --: | --: | --: |
| Eight volumes, restarts, deletes and a second fill | 256 | 342 | 365 in the test, and 384 by the formula |
| One volume, and a replica that catches up | 16 | 75 | 144 |
| The same | 64 | 121 | 192 |
| The same | 256 | 321 | 384 |
| The same, in one run | 1,400 | 1,705 | 2,000 |

Seven runs were too few. A state transfer could still pass the bound: see [memory during a load](memory-during-a-load.md).

Not bounded by the limit: a volume's image while it is being moved, and a burst of writes of under 4 KiB each, which only
the batchers' queues hold back. The holes that churn leaves in the allocator's pages are measured above, and not enforced.
