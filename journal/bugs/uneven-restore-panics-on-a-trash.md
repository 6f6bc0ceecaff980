# uneven-restore-panics-on-a-trash

**Found by** an independent check of recorded histories, in 2 of 19 uneven backups.

**How it showed.** A split directory expired from a trash between the ends of two shards. The restore panicked. In other runs it named a hidden volume, and the real one answered `invalid`.

**Cause.** A volume and its trash have separate layouts. Some code took either's dispute for both, and some did not. The repair also left out other facts that several partitions keep:
[flags for trashes](uneven-restore-skips-the-trash.md), [files' IDs](uneven-restore-shares-a-version.md) and the catalogue.

**Fix.**

- A partition notes a dispute under one name for the volume and its trash, and the restore prints the volume's.
- The catalogue is rebuilt from the homes' claims.
- A partition that the settled table leaves without a range drops its part. No request could reach that, and it would have blocked a later volume of the same name. The backup still has it.
- From format 5 on, a recursive delete of a disputed volume works, and ends the dispute. Each participant drops all that it has, which needs no agreement about the layout.
- The repair names every field of a partition, so a new one does not compile until it has been considered.
- Release 0.2 repairs differently, and every host must repair alike. So `restore --data` refuses an uneven backup if the new cluster is of format 4.

**Tests.** `a_dispute_about_a_trash_is_named_by_its_volume_which_can_be_deleted`. The random test had asked only that nothing panics. A second one has expiring trashes, collectors and leases, deletes the disputed volumes,
and demands all invariants, distinct IDs, versions and tokens, and that no live file is reported dead. It passed 4,000 seeds. On the way it showed a fault of the tests' own log, which tallied a transaction while a first vote waited.

**Cost.** A volume is disputed even if only an expired directory in its trash is.
