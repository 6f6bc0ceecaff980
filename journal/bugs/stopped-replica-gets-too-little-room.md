# stopped-replica-gets-too-little-room

**Found by** reading, after [compressed slots](../fewer-bytes-in-the-log.md) had made the simulator fill a shared disk for good. No run has shown this one.

**Cause.** An acceptor leaves room for a replica on its disk to checkpoint its journal. `room_to_checkpoint` took that from the sizes of the files. A compressed journal can make the snapshots grow by up to four times its size.

| Way | Verdict |
| --- | --- |
| Assume the worst of every journal | No. The acceptor would stop the log at eight times the journal's size, and a running replica checkpoints only at four |
| Read the journal | No. The acceptor looks five times a second, and a journal may have gigabytes |
| **The replica records the difference** | Chosen. It costs one small write for each save, and no sync |

**Fix.** The file `packed-away` says how much more the journal takes once unpacked, and through which slot. It is absent while nothing is packed, so the folders of older releases count as before.
After a power cut it may be old or unreadable. Segments that it does not cover then count at four times their size. Only the growth of one last segment can be missed.

**Tests.** `the_folder_of_a_replica_shows_the_room_that_its_packed_journal_needs`, `a_checkpoint_ends_the_need_for_that_room` and `segments_that_are_newer_than_the_record_of_packing_count_as_packed_to_the_utmost`.
