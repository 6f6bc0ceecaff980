# altered-directory-is-answered

**How it showed.** A test changed one bit of a directory's usage, and `quota_get` answered with it. A wrong bit in a branch of a large directory's tree could make a name that exists look missing,
and one in a route could make a partition speak for names that it does not own. These were parts of `altered-memory-is-read-before-its-audit`.

**Cause.** Only [leaves](altered-entry-is-answered.md) were checked when they were used. All else waited for the next audit.

**Fix.** Each of them has a checksum, and a failed check calls `alteration::report`, as for a leaf. No checksum is in a digest, a checkpoint, a message or `size_bytes`.

| What | Checksum | When it is checked |
| --- | --- | --- |
| A directory's name and parent | 4 bits | At each step of a climb, and with the rest |
| Its usage, limits, ID and pointer to its entries | 4 bits | Whenever the store hands it out or changes it |
| A branch's keys | A parity bit in each | The two keys that a search ends between |
| A branch's prefix, separators and pointers to children | A byte, a page's checksum, and a word each | When they are used |
| A range's start and owner | A hash | The two ranges that a search ends between |
| A split directory's parent, name and ledger | A hash | At each lookup. A miss is confirmed in a second set of IDs |
| The index of split directories by name | The rows | The hit, or the two neighbours of a miss |
| The totals of holders | A sum | When they are read |

A search of a sorted list is right if the two items that it ends between are sound, whatever it met on its way. So no check reads a whole branch or all of a directory's ranges.
A directory still takes 96 bytes: the length of its name moved into the name's last byte, which freed one for the checksum. A branch takes 8 more bytes for each child.

Two designs lost without being built. A checksum of a whole branch would read about 1.5 KiB at each level. Checking branches only after a miss at the edge of a leaf is cheap for random names,
but every create of a rising name is such a miss. It would also believe a pointer that has come to lead to another directory's page with the same name in it.

**Tests.** In metadata: `no_answer_relies_on_a_directorys_altered_usage`, which was the expected failure, `any_one_bit_that_changes_in_a_directory_is_reported`, `no_wrong_bit_changes_a_rank_without_a_report`,
`a_pointer_that_has_come_to_lead_to_another_sound_page_is_reported`, `no_wrong_bit_changes_an_owner_without_a_report` and `a_lookup_reports_an_altered_row_and_an_altered_index`.

## What remains

- The pointers and lengths inside vectors, maps and the table of directories have no checksum. A wrong bit there mostly ends the process or fails another check, but it can lead to another sound object.
- The name of a split directory in its parent's index is not checked by walks over all children.
- The store's counters of bytes and its list of free places are not checked.
- Two wrong bits can cancel, and are then left to the audit.
