# slowest-syncs-refuse-writes

**How it showed.** With syncs of 2.5 s on every acceptor and 230 writes a second, only 10 to 25% of the writes were answered within 5 s. This was what was left of
[slow-syncs-refuse-writes](slow-syncs-refuse-writes.md).

**Cause.** A write waits for the sync that is under way, and then for its own, which is just within 5 s. Every other sync on the vote log's thread made a whole commit's
writes late. Beginning a segment took up to five, and preparing and recycling segments took more. A small log has segments of only 1 MiB.

**Fix.** While commits take over 20 ms, the log's other syncs are done at the same time as a commit's, on threads of their own. A new segment needs three in turn: of
its head, of its name and of the marker. So it is begun six commits early, and for three commits every record goes to both segments (`votes/overlap.rs`). It is sized for 32 commits.
On a quick disk the order of writes is as it was.

A proxy leader also spread its 16 slots over two syncs, so a batch waited up to 0.4 s for a slot, and a tenth of the writes were still late. On slow disks it now has up to 128.

**Why that is safe.** Neither the format nor recovery has changed.

- A record is acknowledged only once both segments are synced. If it does not fit in the previous one, the three steps are finished first.
- The new segment gets its name only after its head is durable, as before. Until that name is durable, a start takes the previous segment for the newest, and finds every acknowledged record there.
- After that, a start reads the previous segment only up to the end that the new head gives, and finds all later records in the new one.
- The overlap lasts until the marker is durable. So if the new file is lost, either that is noticed or the previous segment has everything.
- No segment is recycled during an overlap, and no spare is written while its new name is not durable.

**Test.** `crates/log/storage/tests/vote_log/slow.rs` counts the syncs, and runs 2,000 histories of power cuts and failed syncs, and lost files and ruined pages, through overlaps.
Another 1,000 add full disks, loads, changes of speed and starts that fail.
It catches the three planted bugs `overlap-*`. The simulator's lasting faults run the same code. The fault suite's case of this name.

**Cost.** On a slow disk up to three commits in 26 are written twice, each further sync starts a thread, and segments are larger: 20 MiB with syncs of 2.5 s. Commits of over 1 MiB get no overlap.
An election on slow disks has more slots to recover. For the first few syncs after the disks slow down, writes are refused.
