# uneven-restore-shares-a-version

**Found by** a review, and shown by an independent test of suspected faults.

**How it showed.** Half a rename left a file in two places, with one ID and one version. A delete that was guarded by one copy's ID removed the other, which had newer data.

**Cause.** The repair gave new IDs only to directories.

**Fix.** The restore lists the IDs of all entries. The copy from the shard that ends later is the newer, and keeps its ID, version and lease. Any other gets a new ID and version, and the restore prints it.
A directory's older copy gets a new version too.

| Choice | Why |
| --- | --- |
| New numbers come from the end of the old generation | No command has had them, and later versions are greater. A hash, as for directories' IDs, could exceed every later version, and a `txn` could then never change the file |
| One copy keeps the ID | A store may name contents by it |
| The older copy stays | The manual promises each volume as it was at its shard's last slot |
| Two new methods of `UnevenRepair` | `add_unique_ids` takes 16 bytes for each ID of the whole backup, and cannot say which copy is the newer. `items` keeps only the gaps between sorted IDs |

**Tests.** `of_a_file_in_two_places_only_the_newer_copy_keeps_its_id_its_version_and_its_lease`, and [the random test](uneven-restore-panics-on-a-trash.md).

**Cost.** An uneven restore visits every entry once more. The older copy has no contents under its new ID until the operator gives it some. Files that 0.2 has already restored keep their shared IDs.
