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

**What remains.** What another client does shows only at the next renewal. The documents now say so.

**Test.** `clients/python/tests/test_leases.py` and `clients/go/lease_test.go`.

**Cost.** A rename without a token looks at the path of each lease that its client holds.

**An independent review** read both clients for races between a renewal, a release and the client's own renames and deletes, and found none that reports a lost lease as held. Tokens are log positions, so no two
leases share a key. One race remains, on the safe side: a lease that is acquired while the same client renames a directory above it keeps the old path, and is lost at its first renewal.
