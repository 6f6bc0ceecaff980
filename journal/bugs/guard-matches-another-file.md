# A guard matched another file

**How it showed.** Tried as a new user would: `create /w/a`, `create /w/t --size 9`, `mv --replace /w/t /w/a`, and then `rm /w/a --if-version 1` succeeded. It deleted the new file,
though its caller had read the old one.

**Cause.** A version counted one entry's changes, from 1. A guard names a path, and so compared the count of whatever entry was there. No write could be guarded by ID.

**Fix.** From format 4 on, a version is a log position that no other entry is given. Every write to an existing entry also takes `if_id`, and a rename can guard both of its ends.
An entry that format 3 stored keeps its count until it is changed or renamed. [The design](../records.md#versions) has the options.

**Tests.** `guards.rs` in `crates/services/files/metadata/tests/namespace`, and `a_guard_does_not_match_the_file_that_has_replaced_its_own` in `crates/cli/tests/commands/files.rs`.
The reference model's guards are versions and IDs that its callers saw earlier, often at the same path. The judge of histories rejects a version that is given out twice.

## Old entries below a directory that moves

This was the open bug `old-versions-move-with-their-directory`. Renaming a directory touches nothing below it. So if `/w/d` was replaced by `/w/e`, and both held an `a` that had not been changed or renamed since format 3,
then `if_version: 1` on `/w/d/a` matched the other file.

Callers who read before and after that rename must be shown different versions, so a cure must change what `stat` answers for an entry that no write has touched.

| Option | Outcome |
| --- | --- |
| Show every old entry with a version made from its ID | Rejected: guards that callers hold over the upgrade would all fail |
| Refuse such a guard, and give the entry a new version as it is refused | Rejected: an error would change something, with no event in the feed |
| Show the ID, but only below a directory that has moved | Wrong: an ID can equal another entry's count, and can be less than the entry's own |
| The same, with a constant added that exceeds every count | Rejected: the version would fall at the next change, unless the upgrade made log positions jump |
| Show the position of the latest rename of a directory above the entry | Chosen |

That position is above every version shown before it and below every later one. So a version never falls, and no path shows one version for two entries. The old entries below one directory share it,
as they shared their counts. Every rename of a directory must note its position, also that of a new directory: it can move an old entry onto the former path of another with the same version.

A directory's record keeps the position in the place of its size, and placeholders keep it too. A range transfer carries it to the new owner. One bit in the table of directories says which have moved,
so an old entry pays for a climb that its lookup has just made, and for one more lookup for each ancestor that has moved. An entry of format 4 pays for one test of its flags. The feed has the rename, and no event for the entries below.

The first form of this fix left a hole, which an independent review found. An old directory that was renamed became an entry of format 4, with the same position as its version as its old children showed.
It kept that version through later renames, so `mv d x; mkdir d; mv x d/a` let a guard for the child `d/a` match the directory. Renewing the version at the directory's own next rename is not enough, since a rename
above it can do the same. So an old directory stays old until it is changed. The test is `an_old_directory_does_not_bring_its_childs_version_to_that_childs_former_path`.

**Tests.** `nor_does_one_whose_directory_moves` and the test after it in `guards.rs`. `nor_does_it_for_entries_of_format_3` upgrades a tree amid random splits, transfers and renames, and compares it with one that is never split.

## Independent review

The review read the format's rules against those of `766c1b1c`, and upgraded real clusters from it. On one it ran guarded writes and renames of entries with up to 8 KiB of details against a model, amid splits, moves and wiped replicas,
and then an export, an import and a restore. No guard matched another entry, and no version was given twice. It found three other things:

- A numbered `create` that format 3 ran, and that is repeated after the upgrade, answered with its ID as the version, though the entry has version 1.
  A guard with that answer only fails, but it is not the first answer, so the outside check's `upgrade-in-place` reported a breach.
- An uneven restore can leave a renamed entry in both places, and the copies then share their version.
- A rename's votes hold its entries' details, which its footprint does not count. A burst of 23,000 renames of such files to a stalled shard raised the source's process by 46 to 66 MiB, where small files raised it by 4.
  Under a limit of 256 MiB it reached 335 of the 384 that it may take.
