# lease-outlives-its-file

**How it showed.** After a Python client had replaced its own leased file, `lease.held` stayed true until the next renewal, while another client deleted the new file. And leaving a `with` block after renaming the
leased file raised `NotFound`, although the rename had committed, and left the file leased. The Go client did the same.

**Cause.** A lease knew only its first path and its last renewal. The Rust client has no lease object, only tokens, so it claimed nothing.

**Fix.** Each client keeps its leases by token, and tells them of its own writes.

| The client's write | While in flight | After success | If it may have happened |
| --- | --- | --- | --- |
| Deletes or replaces the file | Not held | Lost, and releasing does nothing | Lost |
| Renames the file, or a directory above it | Looked for at both paths | Has the new path | Looked for at both paths |

A write with no effect leaves the lease as it was. A renewal or release that finds nothing starts again if a rename came between.

**Options.** A lock between renames and renewals is simpler, but a slow rename would then let the lease run out, and a rename in doubt would still need both paths. Renewing by the file's ID would also follow other
clients' renames, but it needs a change to the service.

**What remained.** What another client did showed only at the next renewal.

**Test.** `clients/python/tests/test_leases.py` and `clients/go/lease_test.go`.

**Cost.** A rename without a token looks at the path of each lease that its client holds.

**An independent review** read both clients for races between a renewal, a release and the client's own renames and deletes, and found none that reports a lost lease as held. Tokens are log positions, so no two
leases share a key. One race remains, on the safe side: a lease that is acquired while the same client renames a directory above it keeps the old path, and is lost at its first renewal.

## Another client's recursive delete

**Found by** an independent test of suspected faults.

**How it showed.** One client deleted the directory of another's leased file, made the file again and leased it. Both then held a lease on one path, for 10 s of a term of 30.

**Cause.** A recursive delete checked the lease of its top entry alone.

**Fix.** From format 5 on, it gives `lease_held` for any lease that lives below it, unless it has that token or asks to break leases. Each holder states when the last such lease in its part ends, and that is judged
at the commit point. The Go and Python clients send the tokens of just those leases that they then check, so none ends unnoticed.

A holder reads the subtree or its index of leases, whichever is smaller. That index now decides results, so it must be exact. It had kept one entry for two files with the same ID and token, which an uneven restore by 0.2 can leave.
Which of them it kept depended on whether the replica had restarted. It now keeps both.

**Tests.** `one_tree/leased_subtrees.rs`, the reference model, and a test of another client's delete in each language.

**Cost.** A recursive delete reads up to as many records as its partition has leases. A client of 0.2 must release its own leases first.
