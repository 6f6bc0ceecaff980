# lease-is-lost-below-a-long-path

**Found by** an independent test of the clients.

**How it showed.** A rename took a leased file to a path of 4,097 bytes. Its holder's writes by ID gave `lease_lost`, though the lease lived.

**Cause.** A write that follows a lease is sent again by path, and there is no legal one.

**Fix.** From format 5 on, a write that follows a lease may have a path of 32 KiB, and so may a question about routes. The search no longer hides a file whose path is too long.
So where the write cannot be made, in format 4 or beyond 32 KiB, its answer is `invalid` and not `lease_lost`.

A write without a path was the other way. But locks are keyed by path, and are taken before the state is read, so such a write could pass an undecided rename.

**Tests.** `a_write_follows_a_lease_beyond_the_longest_path_from_format_5_on`, and the fault case of this name.

**Cost.** An event of the change feed can have such a path. A client or gateway of 0.2.0 cannot route it, and so times out unless the file is in its volume's home partition.
