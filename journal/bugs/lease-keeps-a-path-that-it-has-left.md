# A lease was judged by a path that its file had left

**How it showed.** An independent test of the Go and Python clients renamed the directory of a leased file from another client. The holder then
deleted the new directory and still held the lease, or deleted or renamed a new directory of the old name and lost it.

**Cause.** The clients took the path that their own renames gave for the truth.

**Fix.** That path is now a hint. A renewal tries it, and otherwise has the service follow the token from the last path at which the file certainly
was. That replaced a list of possible paths and a loop over it. A file that had to be searched for may be anywhere.

A recursive delete puts in doubt each lease whose file may be below it. Those are not held from the start of the call, and the call renews them before
it returns, so the service says which are gone.

Doubting every lease at each recursive delete would be simpler. But one thread's delete would then make `held` false for the unrelated work of all the
others, and cost a renewal for each.

That left a gap until the next renewal: see [lease-outlives-its-own-clients-delete](lease-outlives-its-own-clients-delete.md).

**Test.** Five cases in `clients/cases/calls.json`.

**Cost.** A recursive delete waits for a renewal of each lease that it may have ended. Renewing a file that another client has moved takes one more
write.
