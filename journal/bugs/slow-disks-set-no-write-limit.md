# slow-disks-set-no-write-limit

**Found by** an independent test under heavy load.

**How it showed.** One replica was down, and a second, on a slow disk, saved two thirds of its shard's load. The write limit refused nothing, the log filled, and the other shard's writes stopped for 9 to 20 s.

**Cause.** `JournalWriter::save` writes its whole backlog before it reports, so each save takes half as long again as the last. `WriteLimit::adds_too_much` judges single seconds, and takes one without a step for a dead replica and one with a step for an ample rate.

**Open.** No fix has been tried. The next step is to bound the bytes of a save, and compare the rates since the log was half full.

**Test.** The fault case of this name is expected to fail.
