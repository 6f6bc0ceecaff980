# old-notes-hide-another-machines-import

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** An import stopped on one machine and was finished on another. A third run, on the first machine, made a renamed file and a dead one again.

**Cause.** Only the first batch was searched for files that no note covers, and the first machine's notes covered all of it.

**Fix.** The search counts only files that no note covers, wherever in the listing they come. A file whose ID is above the position at which the run began is of this run or of one beside it, and is no sign.

**Test.** `the_notes_of_a_stopped_import_do_not_hide_one_that_went_on_elsewhere` in `crates/cli/tests/commands/import_again.rs`.
