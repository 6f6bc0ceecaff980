# lease-is-lost-below-a-long-path

**Found by** an independent test of the clients.

**How it showed.** A rename took a leased file to a path of 4,097 bytes. Its holder's writes by ID gave `lease_lost`, though the lease lived.

**Cause.** A write that follows a lease is sent again by path, and there is no legal one.

**Open.** The fault case of this name shows it.
