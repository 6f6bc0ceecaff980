# init-overwrites-a-note

**Who found it.** An independent test of the fixes to backups.

**How it showed.** After a rollback, `init --restore --generation 1` and `restore --data` on one machine used that generation again.

**Cause.** `init` replaced the earlier cluster's [note](rolled-back-records-repeat-tokens.md).

**Fix.** A note is never replaced, so `restore --data` refuses.

**What remains.** `restore --dir` takes a given generation as the operator's word, and only warns. Scripts restore copies of one backup under the same number.

**Test.** `a_generation_is_not_repeated_after_every_record_of_it_was_rolled_back`.

**Cost.** None.
