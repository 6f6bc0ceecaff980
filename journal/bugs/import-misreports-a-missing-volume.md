# An import in steps reported a missing volume as a failed entry

The client library [no longer sends an import in steps](widest-import-goes-in-steps.md). This fix and its test have gone with the steps.

**How it showed.** In one of 4,200 seeds of the model test of split trees, a volume was gone by the time that an import took its first step. The caller was told that the import had stopped at its first entry with `not_found`.
A whole volume gives the error `not_found` for the import itself.

**Cause.** The client library turned every error of a step into the reason for which the import stopped. That is right only once an earlier step has passed an entry.

**Fix.** Until then, a step's error is the import's.

**Test.** `an_import_in_steps_whose_volume_has_gone_is_an_error_unless_it_has_passed_an_entry` in `crates/client/tests/routing/imports.rs`.

**Cost.** None.
