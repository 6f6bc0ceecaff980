# A guard matched another file

**How it showed.** Tried as a new user would: `create /w/a`, `create /w/t --size 9`, `mv --replace /w/t /w/a`, and then `rm /w/a --if-version 1` succeeded. It deleted the new file,
though its caller had read the old one.

**Cause.** A version counted one entry's changes, from 1. A guard names a path, and so compared the count of whatever entry was there. No write could be guarded by ID.

**Fix.** From format 4 on, a version is a log position that no other entry is given. Every write to an existing entry also takes `if_id`, and a rename can guard both of its ends.
An entry that format 3 stored keeps its count until it is changed or renamed. [The design](../records.md#versions) has the options.

**Tests.** `guards.rs` in `crates/services/files/metadata/tests/namespace`, and `a_guard_does_not_match_the_file_that_has_replaced_its_own` in `crates/cli/tests/commands/files.rs`.
The reference model's guards are versions and IDs that its callers saw earlier, often at the same path. The judge of histories rejects a version that is given out twice.

## What is still open

`old-versions-move-with-their-directory`. Renaming a directory touches nothing below it. So if `/w/d` is replaced by `/w/e`, and both hold an `a` that has not been changed or renamed since format 3,
then `if_version: 1` on `/w/d/a` still matches the other file. `if_id` does not. Setting any attribute of an entry ends this for that entry.

Callers who read before and after that rename must be shown different versions, so a cure must change what `stat` answers for an entry that no write has touched. Three ways were considered:

- Show every old entry with a version made from its ID. Guards that callers hold over the upgrade would then all fail, and stored versions would not keep their values.
- Do that only below a directory that has moved. Every `stat` would have to look at its ancestors, in every partition that holds part of the directory, and the version could fall.
- Refuse such a guard, and give the entry a new version as it is refused. An error would then change something, with no event in the feed.

## Independent review

The review read the format's rules against those of `766c1b1c`, and upgraded real clusters from it. On one it ran guarded writes and renames of entries with up to 8 KiB of details against a model, amid splits, moves and wiped replicas,
and then an export, an import and a restore. No guard matched another entry, and no version was given twice. It found three other things:

- A numbered `create` that format 3 ran, and that is repeated after the upgrade, answered with its ID as the version, though the entry has version 1.
  A guard with that answer only fails, but it is not the first answer, so the outside check's `upgrade-in-place` reported a breach.
- An uneven restore can leave a renamed entry in both places, and the copies then share their version.
- A rename's votes hold its entries' details, which its footprint does not count. A burst of 23,000 renames of such files to a stalled shard raised the source's process by 46 to 66 MiB, where small files raised it by 4.
  Under a limit of 256 MiB it reached 335 of the 384 that it may take.
