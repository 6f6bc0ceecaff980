# The vote log: fast syncs, and damage that cannot pass for a torn tail

## Syncs

Every write waits for one `fdatasync`, so its cost came first. Median and 99th percentile of a write
and its sync, in microseconds: 600 in a row, two runs each, ext4 on a virtual disk. Builds were
running on the machine, so the figures are rough.

| File | 300 bytes | 64 KiB |
| --- | --- | --- |
| Growing | 259 / 456, 234 / 448 | 333 / 548, 280 / 394 |
| `fallocate`d | 152 / 423, 158 / 416 | 328 / 467, 309 / 433 |
| Zeros written beforehand | 149 / 274, 158 / 317 | 146 / 262, 154 / 308 |
| The same, and a seal after each sync | 150 / 272, 162 / 343 | 148 / 231, 151 / 240 |

`fallocate` helps only while writes stay inside a block that was already touched. So segments are
written beforehand, and once the log is being trimmed they are recycled, which costs no zeros at
all. Each use of a file has a random salt in its checksums, so old contents never verify.

The next segment is prepared a little after each batch of votes has been answered, at twice the
pace at which the current one fills. That needs no second thread, so the simulator runs the same
code. Segments are as large as the untrimmed log, from 1 to 32 MiB.

The finished log, one vote to a sync, one run each (microseconds):

| Votes | Write: median / p99 / worst | Chores between writes: p99 / worst | Rate |
| --- | --- | --- | --- |
| 300 bytes, trimmed | 153 / 258 / 4,577 | 7 / 1,956 | |
| 64 KiB, trimmed 500 behind | 192 / 342 / 1,189 | 1,041 / 1,596 | 265 MB/s |
| 64 KiB, never trimmed | 207 / 382 / 1,441 | 1,553 / 5,534 | 135 MB/s |

A log that only grows writes everything twice, and its rate shows it. Reopening that one (390 MB,
cached) took 0.35 s.

## Torn or damaged

The seals of this section have since given way to marks and padding. See
[damaged-last-sector-passes-for-torn](bugs/damaged-last-sector-passes-for-torn.md).

Unsynced writes may land in any order, so "a good record after a bad one" does not prove damage.
Calling every bad frame damage is safe, but then a power cut under load would make every acceptor
*lost* at once, and the cluster could not restart. Syncing a commit mark as well would double the
cost of a vote.

So a seal is written after each sync, and becomes durable with the next one, or when the log goes
idle. It costs nothing that could be measured. A bad frame before any seal is damage.

One case stays open: the power fails before the last seal is durable, *and* that last batch is then
damaged. It reads as a torn tail. To the protocol this is a disk that was rolled back by one batch,
which it tolerates unless `trust_disks` is set.

Whole files can go missing too. Each segment's head lists the older ones with a fingerprint of their
votes, and an empty marker file names the newest. After damage a new head records what is left, so
damage that has been made good is not found again at each start, while new damage is.

The tests crash the disk at each of the first 260 changes of six workloads, crash the recovery too,
and invert every byte of a used log in turn. They found no bug in the first version.

## A full disk

The log reports `Full` below 64 MiB of room and clears it at 128 MiB. Another program can take the
rest at once, so 4 MiB is held in a file that becomes a segment when nothing else can. If even that
runs out, writes wait for room; the process stays up. This relies on overwriting needing no new
space, which is not so on a copy-on-write file system. There a full disk stops the process.
