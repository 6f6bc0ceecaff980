# A repeated import ran again

The client library [no longer sends an import in steps](widest-import-goes-in-steps.md). That has replaced this fix, its two Rust tests and its planted bug. The fault suite's case of this name and `a_repeat_of_a_numbered_import_gets_the_first_answer_wherever_its_entries_have_gone` show that no import runs twice.

**How it showed.** An import of three files into a split volume succeeded, and one of the files was deleted. The same
request, with the same session and number, brought the file back. It needed no fault, because the Go and Python clients
repeated any call after a second. The documents admitted it as an exception to "at most once".

**Cause.** Only an import's first step, at the home partition, has the caller's number. A repeat got that step's stored
redirect, could not tell that it was a repeat, and sent the rest again under the library's own session.

**Fix.** Each call draws a random `CallId`, and sends it with the first step. The home partition stores any reply that is
not final as `Reply::Unfinished`, with that ID. Only the call whose ID comes back takes the other steps, so they run at
most once. A flag for "this is a repeat" would not do, since the library's own resends are repeats too. Any other call
fails as `Failure::ImportBegun` (`session_expired`), which says that part may have been imported. An import that takes one
step still gives every repeat the first answer.

The other steps now also name the caller's session: see [import-outlives-its-session](import-outlives-its-session.md).

The Go and Python clients give each attempt at an import the whole deadline, after checking the gateway's health. After a
definite failure with no attempt in doubt, they take a new sequence number, since the old one may be used up.

The simulator and the model test of split trees never numbered an import, which is why they missed this. They now do, and
the simulator checks that every step that creates something is in the change feed.

**Tests.** `only_the_call_that_began_a_numbered_import_goes_on_with_it`,
`a_repeat_of_a_numbered_import_does_not_bring_back_a_deleted_file` with real processes, the tests of imports in
`clients/go/import_test.go` and `clients/python/tests/test_imports.py`, and the planted bug `import-runs-twice`.

**Cost.** `Op::Import` may be followed by a `CallId`, and `Reply` has a new last variant. Old commands and stored results
decode as before. A batch holds 16 bytes less. A repeat of an import of several steps gets an error, not the first answer. [Few imports now take steps](repeated-import-loses-its-answer.md).
If a gateway freezes during an import, Go and Python wait out the call's deadline and report `unknown`.
