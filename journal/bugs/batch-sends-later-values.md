# A batch sent what its arguments had become

**How it showed.** An independent test of the Go and Python clients filled a list, gave it to a batch's `import_entries` and cleared it. The batch
succeeded and imported nothing. In Go, two steps of a `Txn` that were given one buffer both stored its last contents.

**Cause.** Both kept the caller's objects until they were sent.

**Fix.** A Go step clones its request, and a Python batch copies its arguments. `AsyncClient` had the same fault, since a coroutine does not look at
its arguments until it is awaited, so its methods copy them when they are called. Go's `Follow` copies its position.

**Test.** `test_a_call_that_is_made_later_keeps_its_arguments` and `TestAStepKeepsTheValuesThatItWasGiven`.

**Cost.** One copy of each mutable argument. Blocking calls make none.
