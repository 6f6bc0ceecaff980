# Records that a store can use, and versions that no two entries share

**The problems.** Tried as a new user would, a file could not say where its contents were, and importing `/usr` dropped every symbolic link. Worse, [a guard could match another file](bugs/guard-matches-another-file.md).
Both change the record, so its layout for format 4 was designed once. The aims were 80 resident bytes for a plain record, 105 with a 16-byte layout, and a mix that is at most 3% slower.

## Versions

| Option | Outcome |
| --- | --- |
| Keep counting, and add `if_id` | Rejected: `if_version` alone stays unsafe |
| The ID in the high bits and a count in the low ones | No room: an ID may take all 53 bits |
| The position of the command | Wrong. A write for one partition can overtake a transaction that waits for its locks, so a version could fall |
| The ID at first, and then the position at which each change takes effect | Chosen |

A command that waits takes effect at its vote's position, which no other command owns. An import owns a position for each entry. A restore begins a later generation, so it repeats no version either, not even one that the backup lacks.
A new entry's version is its ID, so it is not stored.

At first `Op::Make` answered `Answer::Created`, and `pipe` and the gateway showed the ID as the version. An independent review found that wrong over an upgrade: the repeat of a create that format 3 had run got a version that its entry never had.
`Op::Make` now has an answer of its own, and a stored `Created` is shown as it was. The gateway also accepts the stored answer of an old rename, which has no version.

Format 3's counts are all below the positions of format 4, so no new version equals an old one. Old entries still share counts with each other. A rename therefore gives such an entry a new version,
which closes the reported case for old files too. [The bug's page](bugs/guard-matches-another-file.md#old-entries-below-a-directory-that-moves) has the case of a directory that moves.

**What it cost the tests.** Many checks of at-most-once counted writes by the version. They now do one of two things. They guard a write by the last version, so that a second run fails, or they count runs in the change feed.
The judge of histories can no longer tell a second run from a first by its answer alone, and needs a read in between. It has gained two rules: versions rise, and none is given out twice.

## The layout

A record begins with a byte of flags, and leaves out each field that would be zero: the group, the version's distance from the ID, the change time's distance from the modification time, the lease, and the details (data and extended attributes).
Format 3's first byte is 0 or 1, and one flag tells the layouts apart. So old records keep their bytes and their digests, snapshots need no conversion, and the upgrade does no bulk work.
Answers use the same two layouts, so `stat` and `list` still copy a record into the answer.

A stopped volume must let sizes be lowered, so a record is charged in advance for the version that it will have. That is 4 bytes, and `size_bytes` rose from 74.3 to 76.9 a file while the resident size fell.

## Where large values live

| Option | Outcome |
| --- | --- |
| A shared buffer beside the page, named by a handle or by the ID | Not built. The digest, the audit, the page's checksum, checkpoints and range transfers would each need a second path |
| In the page, with leaves that also split by bytes | Chosen. All of those cover details with no change |

The first version split a leaf at 8 KiB of names and values. That also changed the leaves of plain files with long names. The test that fills a shard with such names then failed once, among other tests, and passed alone. Its message was not kept, so the cause is not known.
Leaves now split by the bytes of their values alone, so a plain tree has the shape that it had.

The price is that every use of a leaf checks all of it. A plain page of 100 entries with 4 KiB each took 35 to 39 µs, against 1.4 to 1.8 µs without data, and the read budget charged only for its answer. A list now reports the data that it passes over.

Votes carry whole records too. We guessed that charging them by their bytes would be enough, and it was not. Sixteen tenants renamed files with 8 KiB each into a nearly full shard, and its replica took 437 MiB, where 384 are stated.
A vote that states more than 1 KiB of details now counts them as growth, so the limiter that paces carried directories paces these too. In one run of the same load the replica then took 324 MiB.
In 20 later runs it took 294 to 380 MiB. With creates in place of renames it took 287 to 295 MiB.

A profile of page faults found the difference. When a target's name was taken, its owner's vote stated the whole record there, although nobody needs the data of a file that is replaced or in the way.
A burst of such votes was copied about seven times on its way through batches and links, within 0.3 s.
A rename's first votes now leave out a file's large details, and the source's travel as a payload, as a directory's entries do. Four runs then took 296 MiB each, against 287 to 344 MiB in seven runs just before.
The votes of a `txn` still state whole records.

## Commands

The old operations are in stored journals and in users' programs, so they stay as short forms. `Op::general` turns each into a new one, and the rules are written once, for those.
The other option was to append the new fields to the old operations. Routing would not have changed, but every holder of an `Op` would have had to hold the appendix too.

A full page ends by bytes. Each entry counts for a number of places that follows from its contents and the limit alone. So the owners of several ranges can count and list on their own, and the page does not depend on where entries live.

## Figures

`examples/measure` with 3.9 million files, built with the `quick` profile, on one core of a machine that other work kept busy.

| | Resident bytes a file, loaded | After three turnovers | `size_bytes` |
| --- | --: | --: | --: |
| Before | 67.4 | 71.7 | 74.3 |
| Plain | 65.2 | 69.0 | 76.9 |
| `--data=16` | 86.9 | 91.8 | 100.6 |
| `--data=4096`, 100,000 files in one directory | 5,627 | | 5,194 |

In the last row the allocator's rounding takes more than the quarter that `size_bytes` allows for it.

Runs one after another varied by more than the difference. So the old and new programs shared one core at the same time, with 2 million files. These are the new times over the old, with prefetching:

| | `stat` | `list` | `set_attr` | Create and delete |
| --- | --: | --: | --: | --: |
| At first, three runs | 1.03 to 1.07 | 1.09 to 1.10 | 1.02 to 1.08 | 1.05 to 1.08 |
| Now, the median of nine | 1.00 | 0.97 | 1.06 | 1.05 |
| Now, the range | 0.93 to 1.03 | 0.88 to 1.05 | 0.97 to 1.15 | 1.00 to 1.13 |

Two changes lie between those rows, and were not measured apart. An `Op` has grown to over 128 bytes, so decoding is now inlined to save copies of it. And a page's common record is now recognized by one comparison.
These are times of the store alone. The mix has not been measured on a cluster.

Just before release 0.2.0, `examples/measure 4` gave 65.9 resident bytes a file, and 70.2 after three turnovers. With `--data=16` it gave 87.5 and 93.5.
