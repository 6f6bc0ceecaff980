# example-store-refuses-a-second-writer

**Who found it.** An independent test of the example store.

**How it showed.** Three writers replaced one path, and a third of their writes raised `LeaseHeld`.

**Cause.** An upload is renamed into place with its lease, which a further call releases. Until then no other writer can replace the file.

**Fix.** A writer repeats its rename, with growing pauses, for up to two terms of a lease. That outlasts the lease of a writer that died just after its rename.
A rename that ends its lease would save the wait, but is a new operation for every client.

**Test.** The fault case of this name.

**Cost.** A write to a path that somebody else keeps leased fails after two terms, and not at once.
