# forked-block-hides-a-lapsed-lease

**Found by** an independent test of the clients.

**How it showed.** A Python process forked inside a lease's `with` block, and the parent released the lease. The child left the block with no error. Its `held` was false, and its token was fenced.

**Cause.** `Lease.__exit__` asks whether the lease was held throughout only if `release` raises. In a forked process that returns at once.

**Fix.** Leaving the block raises `LeaseLapsed` in any other process than the lease's own, unless the block itself has raised.

**Test.** The fault case of this name.
