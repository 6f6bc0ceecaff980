# wide-txn-is-refused

It was found by an independent check of recorded histories.

**How it shows.** A `txn` of 64 exchanges of entries with 8 KiB of data and extended attributes is refused as `overloaded` in a split volume, on an idle cluster. A whole volume takes it.

**Cause.** One participant's legs must fit in three quarters of a vote.

**What has changed.** Since the fix of [txn-votes-carry-whole-records](txn-votes-carry-whole-records.md), a vote has a file's details only if they travel or change. So the exchanges of files, which first showed it, succeed.
A directory's details were still stated, so the fault case uses directories.

**Fix.** From format 5, directories are stated in outline too. One that travels has its details in its export, and one that stays gets them from its own partition.

**Test.** The fault case, and `the_largest_directories_can_be_exchanged_in_every_step_and_keep_their_details`, which replaces the test that demanded the refusal.
