# rebuild-stops-three-servers

**Found by** an independent test under heavy load.

**How it showed.** One server of three was rebuilt from a peer with a slow disk. The peer's journal lapsed, its acceptor became full with over half of the disk free, and all writes stopped for 2.3 to 5.6 s. [At full size they stopped for 63 s](../the-whole-target-again.md).

**Cause.** That of [slow-backup-lapses-its-source](slow-backup-lapses-its-source.md), with a peer's copy as the hold. Also, `JournalWriter::save` leaves slots out during the checkpoint that should end the lapse, so on a slow disk each checkpoint ends with a new gap.

**Open.** No fix has been tried. The next step is to mend that bug, and set the write limit during a lapse.

**Test.** The fault case of this name is expected to fail.
