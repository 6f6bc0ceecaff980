# slow-lookup-locks-clients-out

**How it showed.** With lookups that took 5 s, a client with a timeout of 60 s never connected, and `health` called a serving cluster dead.

**Cause.** Each dial looked its host up, within the dial's short timeout, and kept nothing. Nodes kept answers, but had one thread that looked up every peer in turn, so one dead name held up the rest.

**Fix.** Nodes and clients share one cache for each process, `transport::names`. It is keyed by host, looks hosts up side by side, and answers at once from the last success while it refreshes. The first miss
starts the lookups of all known hosts. An operator's question begins its timeout after the lookup. A client calls a host's addresses 20 ms apart, so one that drops packets does not use up the dial.

**Options.** A longer dial timeout would slow every failover. A resolver library would bypass `nsswitch.conf`. The first lookup has no timeout of ours, since the system's resolver has one.

**What remains.** After a host changes its address, the first dial goes to the old one.

**Test.** The fault case of this name, and the tests in `transport/src/names.rs`.

**Cost.** A short-lived thread for each lookup, at most one a second for each host that is being dialled.
