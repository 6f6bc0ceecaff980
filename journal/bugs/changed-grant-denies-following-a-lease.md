# changed-grant-denies-following-a-lease

**Who found it.** An independent test of the clients, with `added-volume-stays-denied`.

**How it showed.** After a volume had been taken from a running Rust client, every write that had to follow a lease was denied. And a running client stayed denied in a volume that had been added.

**Cause.** A client copied its list of volumes once, and named them all in a search. A connection keeps the rights of its handshake, and nothing ended it when the client's own file gained a volume.

**Fix.** The list is that of the certificate in use, and a Rust client connects again when it changes. Go and Python take up a file at their next connection, as they always did. The manual's steps for swapping a volume had left that out.

**Test.** The case of this name.
