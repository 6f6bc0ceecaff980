# long-log-passes-an-acceptors-bound

**Found by** an independent test at the system's limits.

**How it showed.** An acceptor that restarted with 290,000 untrimmed slots peaked at 180 MiB, against a bound of 128. Without the restart it had 104.

**Cause.** `SLOT_MEMORY_BYTES` is 200, where a slot takes about 240. To rejoin, `Survey::highest` holds a sighting of every untrimmed slot at once, which is as much again.

**Open.** No fix has been tried. The next step is to survey and copy in windows, as a replica does.

**Test.** The fault case of this name is expected to fail.
