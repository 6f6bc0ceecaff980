# restarted-acceptor-passes-its-memory-bound

**Who found it.** An independent test under heavy load.

**How it showed.** Eight writers appended records of 250 KB, and an acceptor was down for 3 s. It then peaked at 133 to 146 MiB, against a bound of 128.

**Cause.** A start reads one whole segment at a time, and peaks at about 100 MiB. The allocator kept that memory, and catching up added to it. Catching up also makes the largest commits, and the vote log held a second copy of each.

**Fix.** A node without a replica gives its free memory back once it has read its log. And the log writes a large commit to its file 2 MiB at a time, still with one sync. We tried the second alone first, and the peaks stayed at 131 to 157 MiB.

**Test.** The fault case of this name.

**Cost.** One more write for each 2 MiB of a commit. The bytes on disk are the same.

**The start itself.** After those two changes, the highest peaks of six runs were still 95 to 119 MiB, and were reached while the log was read.

| A start | Highest peak |
| --- | --- |
| As it was | 123 MiB, in 2 runs |
| Keeps only the header of each synced vote, and not its value | 120 MiB, in 20 runs |
| Also reads every segment into one buffer | 83 MiB, in 20 runs |

We had expected the first step to halve it. But the allocator kept the freed buffers of earlier segments, whose sizes differ. Reading a segment in pieces was then not needed.
