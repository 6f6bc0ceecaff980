# new-addresses-refuse-a-reused-port

**Found by** an independent test of the operator's tools.

**How it showed.** A first member had been moved to the address of a removed one. With that address under `[addresses]`, `cluster.toml` was refused.

**Cause.** The file is checked against its first membership, which still has the removed node.

**Open.** The case of this name shows it. No fix has been tried.
