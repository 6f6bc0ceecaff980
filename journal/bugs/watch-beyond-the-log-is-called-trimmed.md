# watch-beyond-the-log-is-called-trimmed

**Found by** an independent test of suspected faults.

**How it showed.** A watch with another cluster's position got `trimmed` if nobody watched the volume, and `invalid` otherwise. So its caller listed the wrong cluster and went on.

**Cause and fix.** A lane checked whether it was recording before it checked the position. The order is now the reverse.

**Test.** `only_watched_partitions_record_and_only_from_then_on`.

**Cost.** None.
