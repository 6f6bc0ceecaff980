# disputed-volume-hides-its-files

**Who found it.** An independent test of the operator's tools.

**How it showed.** A split directory was renamed or exchanged after one shard's last slot. After the uneven restore, `export` left out files that `stat` found, and gave others that it did not.
The manual says to copy such a volume and delete it, which would have destroyed the first kind.

**Cause.** [The settled ranges](uneven-restore-cannot-be-listed.md) went only to partitions that already knew the directory to be split. The owner of its entry might have another directory there, or nothing. It then answered
a list alone, while `stat` followed the home's routes.

**Fix.** That partition now takes the row too. It makes the entry if it has none. A file that is in the way gets its ID added to its name. If that name is too long or is another partition's, the file stays,
and what lies below its path is still not listed. Names that the other directory has outside the partition's own ranges were never found by `stat`, and are now in no list either.

**Test.** The case of this name. `every_directory_of_an_uneven_backup_can_be_listed` now has renames and exchanges, and demands that lists agree with `stat`.
