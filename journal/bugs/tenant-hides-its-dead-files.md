# tenant-hides-its-dead-files

**Found by** trying the manual as a new user would.

**How it showed.** A tenant listed and forgot its own dead files. The collector never heard of 10 GiB of contents, under a quota of 1 GiB.

**Cause.** The gate let any holder of a volume send `collect_forget`.

**Fix.** From format 5, forgetting needs a key for all volumes. A collector that has a tenant's key must not start to fail in the middle of
a rolling upgrade, so the rule goes by the log's format. A gate is not told the format, and users' gates must still compile, so a machine
may name a second gate with `with_later_gate`.

**Test.** `a_tenant_cannot_forget_its_own_dead_files`.

**What remains.** A gateway of 0.2.0 applies its own gate, so it lets the call through until it is upgraded.
