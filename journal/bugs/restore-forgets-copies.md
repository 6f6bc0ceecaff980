# restore-forgets-copies

It has the cause, the fix and the test of [shrunk-grid-is-restored-with-two-rows](shrunk-grid-is-restored-with-two-rows.md).
