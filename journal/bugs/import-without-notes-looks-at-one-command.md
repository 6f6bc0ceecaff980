# import-without-notes-looks-at-one-command

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** With 1,000 bytes of data to a file, a run without notes made 500 renamed files again, although the manual promised a look at the first few thousand.

**Cause.** It looked at one batch, which is bounded in bytes.

**Fix.** Batches wait until 4,096 files with data have been looked for, or the listing has ended. At most 64 wait. [What is left](import-without-notes-can-give-data-twice.md) is open.

**Test.** `without_notes_it_looks_beyond_its_first_command` in `crates/cli/tests/commands/import_again.rs`.
