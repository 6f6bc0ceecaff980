# Moving volumes between shards

A volume had to change shard with a pause that does not grow with its size, while a replica's state
stayed a function of the log. Only one design was built; the others were dropped on paper.

## Choices

- **Follow, then switch.** Freezing the volume and copying it would pause for as long as the copy.
  So the new shard runs the volume's commands while it copies, and the switch is one slot.
- **Commands for a moving partition go in the common part of a batch.** Putting them in both shards'
  slices would spare the other shards, but the old shard could not tell whether a batcher with an
  old placement had left the new shard out. Now it refuses any in its own slice.
- **Images come from memory, not from the supplier's checkpoint.** The files are too old until the
  supplier compacts, and a replica that awaits partitions does not compact, so two shards that
  traded volumes would wait for each other. The price is memory for one encoded partition.
- **No message says that a replica is ready.** It reports nothing past its last compaction as durable
  until one has saved what it follows. The rule for trimming and the rule for switching then both
  fall out of the number that the leader already had. The price is that trimming waits for a move.
- **A partition that leaves is emptied, not forgotten.** If a pack were rewritten without it and the
  replica crashed before the base moved, the replay would run its commands on nothing and could send
  false halves. An empty image with the slot of its leaving makes the replay skip them.
- **A replica wipes its disk before it copies a peer's, if the placement has changed since its
  base.** The peer may never have had a partition that the old base rests on.

## Figures

A volume of 5 million files (350 MiB), two shards of three replicas, `workloads/one-volume.toml`,
`gridlog volume move` during `gridlog bench`. It was the dev profile, on 32 cores at a load average
of 85 to 170 from other work, so even the runs without a move refused requests.

| Offered | Move | It took | Longest gap: writes | reads |
| --- | --- | --- | --- | --- |
| 100,000/s for 15 s | none | | 151 ms | 51 ms |
| | there | 16 s | 67 ms | 62 ms |
| | back | 25 s | 247 ms | 396 ms |
| 30,000/s for 22 s | none | | 277 ms | 281 ms |
| | there | 29 s | 545 ms | 802 ms |
| | back | 24 s | 112 ms | 112 ms |
| 30,000/s for 22 s | none | | 575 ms | 775 ms |
| | there | 16 s | 47 ms | 60 ms |
| | back | 17 s | 54 ms | 56 ms |

Only in the last two runs did the whole move, switch included, fall within the measured time. The
pause is lost in the machine's noise, and should be measured again on a quiet one. No answer was wrong.

Later, in a release build, a volume of 40 million files (2.7 GiB) with all of 200,000 operations a
second on it moved in 46 s. The longest gap was 43 ms, p99 was 18 and 13 ms, and nothing was refused.
Moving a nearly empty volume beside it gave 56 ms, so the pause is the two elections.

## What went wrong

- **My first measurement of that moved the wrong volume,** the benchmark's list of what it has loaded.
  It still took 54 s, and then 20, of which 9 went by behind one paced image. A compaction now hurries when a move waits.
- **A supplier held 2.3 times the volume,** because its parcel grew by doubling. Room is now reserved.
- **The old shard kept its memory.** I took it that dropping a partition would return it. The old
  replicas stayed at 395 to 449 MiB resident, because mimalloc purges only in the course of further
  work. Calling `mi_collect` a few times after a move brought that to between 49 and 162 MiB (29 when
  new). It is the reason for that `unsafe`.
- **A backup could have lacked a volume.** Found by reading: a replica's files and journal do not have
  what was moved to it until it compacts. A backup now borrows only from replicas that have.
- **Chaos at first finished few moves**, since its orders came just after the faults. They now come
  just before.

## Checks

The simulator's operator adds, drains and removes shards and moves partitions, and asks to finish
without looking whether the replicas are ready. 40,000 seeds passed; 3,358 of them finished a move,
and 5,639 started a vacant shard from another's common state. With the cap on what is durable taken
out, 9 of 1,500 seeds failed.
