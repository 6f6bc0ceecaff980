# An exchange in `txn` ignored a slash

**How it showed.** An independent test of the fixes to the clients ran `txn 'mv --exchange FILE DIR/'`, which swapped the two. `mv` refuses the same
words.

**Cause.** The check left exchanges out.

**Fix.** No path of an `mv` step may end with a slash.

**Test.** `a_path_that_ends_with_a_slash_names_only_a_directory`.

**Cost.** None.
