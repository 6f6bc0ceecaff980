# Leaving a lease's block hid a write in doubt

**How it showed.** An independent test of the Go and Python clients killed the only gateway during the README's `with files.lease(…)`. The write ran
and raised `Unknown`, and the block ended with the release's `Unavailable`, which means that nothing was done.

**Cause.** `__exit__` raised whatever the release did.

**Fix.** An exception of the block passes through, with the release's failure as a note. After a block that succeeded, a failed release is no error if
the lease was held to the end, since it runs out by itself. Otherwise it raises `LeaseLapsed`, which is an `Unknown`. Swallowing that would
hide the loss from work that no token fenced.
As a third kind of `MayHaveHappened`, it got past a test's handler for `NoEffect` and `Unknown`, as it would have in users' programs.

**Test.** `test_leaving_a_block_never_says_that_nothing_was_done`.

**Cost.** A program that caught `LeaseLost` around the block must catch `LeaseLapsed` too.
