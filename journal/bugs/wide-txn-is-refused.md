# wide-txn-is-refused

This bug is open. It was found by an independent check of recorded histories.

**How it shows.** A `txn` of 64 exchanges of entries with 8 KiB of data and extended attributes is refused as `overloaded` in a split volume, on an idle cluster. A whole volume takes it.

**Cause.** One participant's legs must fit in three quarters of a vote.

**What has changed.** Since the fix of [txn-votes-carry-whole-records](txn-votes-carry-whole-records.md), a vote has a file's details only if they travel or change. So the exchanges of files, which first showed it, succeed.
A directory's details are always stated, and the fault case now uses directories.

**What would fix it.** State directories in outline too, or let a participant's legs take several later votes.
