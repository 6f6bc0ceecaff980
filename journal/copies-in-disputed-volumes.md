# Copies in disputed volumes

## The problem

An uneven backup may have a file twice. The restore gave all but one copy a new ID and version, but not if every copy was in a volume whose partitions disagree about its layout. `if_id` then matched both.
The manual admitted it, and an independent review classed it as a wrong answer.

The exception had [a reason](bugs/uneven-restore-drops-the-only-copy.md). Copies are listed before the dispute is settled, and settling may drop one or leave it out of reach.

## Options

| Option | Outcome |
| --- | --- |
| Let the newest copy keep the ID, as elsewhere | A range whose transfer is half in the backup has every file twice. If the range is settled on the older holder, all the files that can be reached get new IDs, for the sake of copies that nobody can see. A store that names contents by ID loses them all |
| List each copy with its path | The list takes a few bytes for a file now, and is held for all shards at once |
| Let each partition judge when it is repaired | It knows whether its own copy can be reached, but not where the other is |
| **List the disputed volumes again, after settling** | Built |

So the restore replays a backup with disputes a third time. It settles a throwaway copy of each partition, and lists only the entries whose names that partition then owns. A backup without disputes is replayed twice, as before.

The repair changes the restored state, and hosts restore apart from each other. So `restore --data` takes an uneven backup only with a configuration of format 6, which no earlier release accepts.

## Tests

`the_copies_of_a_file_in_a_disputed_volume_have_ids_and_versions_of_their_own` shows the bug, and `a_file_in_a_range_with_two_owners_keeps_its_id_though_the_newer_copy_is_out_of_reach` the harm of the first option.
The random histories of `one_tree/uneven.rs` now demand unique IDs before the disputed volumes are deleted, and not only after.
