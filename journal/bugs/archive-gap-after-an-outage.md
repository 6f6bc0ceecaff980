# archive-gap-after-an-outage

**Found by** a reading of the manual against the journal.

**How it showed.** Replicas kept 2 GiB for an archiver, which is 34 s of a small shard at 300,000 writes a second. One that restarted kept nothing until the archiver called.

**Cause.** An archive had the bound of an absent peer. A peer can copy a checkpoint instead, but an archive loses those moments for good.

**Fix.** For an hour after an archiver last called, a replica keeps all that fits in half of its free space, less the room that its checkpoints need. It notes its archives in a small file, so that holds after a restart too. A lowered `journal_floor_kib` keeps the old bound, since it asks for small journals.

**Test.** The replica's `the_journal_outlasts_an_archivers_outage_and_a_restart_but_not_the_archivers_end` and `the_journal_of_an_absent_archiver_gives_way_before_the_disk_fills`.

**Cost.** Disk space during an outage. An outage that outlasts the disk still leaves a gap, since no write may wait for an archiver.
