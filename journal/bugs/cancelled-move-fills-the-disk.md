# cancelled-move-fills-the-disk

**How it showed.** A volume was moved to a shard whose disks then had no room for a second copy of the shard's own volume. The
move was cancelled, but the dead snapshot stayed, and the shard never saved another slot. A restart did not help.

**Cause.** A checkpoint that met a full disk retried the same file for ever, and only the next checkpoint would have emptied the
dead snapshot. After a restart the oldest file came first, which was the one that did not fit.

**Fix.** A checkpoint that meets a full disk is dropped, and the next step plans afresh. Snapshots that have shrunk to under half
are written first. Dropping a checkpoint leaves the disk as a restart would, and the old manifest stays in force. The list of
outdated snapshots is kept until a checkpoint ends, and a repair stays due until its manifest is written. Snapshots still precede
bundles, and the manifest is last.

**Test.** Replica `a_snapshot_that_has_shrunk_makes_room_for_one_that_did_not_fit`, and the fault suite's case of this name.

**Cost.** While a disk stays too full, each attempt may write again the snapshots that do fit.
