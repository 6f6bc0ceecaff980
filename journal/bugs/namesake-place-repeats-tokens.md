# namesake-place-repeats-tokens

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cluster was backed up to a bucket `vault` in each of two stores. The restore from the second was given generation 1, and did not say that it could not record that in the first.
A later restore from the first chose generation 1 by itself.

**Cause.** The list of folders without a record left out every folder that had the same name as the restore's own.

**Fix.** Such a folder is now named, with its endpoint or its time of creation. On one machine, [the note of the first restore](rolled-back-records-repeat-tokens.md) also raises the second's generation.

**Test.** `records_that_were_deleted_are_missed_by_the_next_backup`.

**Cost.** None.
