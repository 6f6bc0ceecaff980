# damaged-last-commit-passes-for-torn

**Who found it.** It was the known remainder of [damaged-last-sector-passes-for-torn](damaged-last-sector-passes-for-torn.md). An independent test showed it on real processes.

**How it showed.** The power failed just after a write was acknowledged, and one bit of that write's vote was then flipped. No acceptor noticed. After a truthful `vouch`,
or with the same damage on both voters, the file was gone and `health` found nothing wrong.

**Cause.** A vote was acknowledged after its own sync, and its mark became durable only with the next one. So a busy log always had an acknowledged commit beyond its last durable mark,
where recovery takes a bad frame for a torn write. We had called this undecidable, which is true only if a vote may wait for just one sync.

**Fix.** `VoteLog` reports a write as synced only once a sync has covered its mark. While more writes are waiting, the next commit's sync does that (`run_pipelined`). Otherwise the mark gets a sync at once.
There is no switch. The fix only delays replies, so no rule of voting changes. Loads do not wait for the mark, since nothing counts a loaded vote as an acknowledgement.

**That alone failed on slow disks.** With syncs of 2.5 s, two in a row outlast a client's 5 s, and [slowest-syncs-refuse-writes](slowest-syncs-refuse-writes.md) had no write answered.
What the mark gives is that a silent loss takes two faults, and a second copy gives that too, with no order between the writes. So while commits take over 20 ms, each is also written to one of two *mirror* files,
which is synced at the same time (`votes/mirror.rs`). A start takes what lies beyond the mark from a sound mirror, which repairs the damage where a mark would only show it. A commit of over 1 MiB, or one on a full disk, waits for its mark.
Segments keep their format, and release 0.2.0 ignores the mirrors.

| Other option | Why not |
| --- | --- |
| Count every torn tail as damage | One power cut under load would stop the cluster for good |
| Report the last commit as in doubt | A true tear would then sometimes need an operator |
| Write the mark together with its commit | A true tear would then pass for damage, on all acceptors at once |
| Mirror every commit | It doubles the bytes, and takes a thread for each sync |
| A second sync for every commit | It halves the commits that a disk can take |

**Tests.** `tests/vote_log/marks.rs`. The simulator pipelines its commits as a node does, and no longer excuses damage after a power cut as a rollback.
One test counted one sync for a lone commit on a quick disk, and now counts two.

**Cost.** On a quick disk every vote and promise waits for two syncs. A slow disk takes each small commit twice. These are the medians of one client's lone creates on three hosts, in milliseconds, in three alternating runs.
The machine was busy, and the new program was a development build, so the first row is rough. A write may also wait for a sync that is under way.

| Added to each sync | Release 0.2.0 | With the fix |
| --- | --- | --- |
| Nothing | 3.9, 6.6, 2.5 | 7.8, 3.7, 4.3 |
| 5 ms | 10.1, 10.8, 8.9 | 21.6, 18.2, 16.4 |
| 100 ms, before slow disks had mirrors | 202, 203, 201 | 287, 306, 281 |

**What remains.** Damage to both the last commit and its mark or mirror still passes for a torn write. A start writes the newer mark again, so a power cut or a failed sync at that moment can be one of those two faults.
