# metrics-name-the-tenants

**Found by** an independent test of tenants and keys.

**How it showed.** `/metrics` needs no key, and gave the name of every tenant that had connected, beside its traffic.

**Cause.** The gauge of a client certificate's expiry had the name as a label, so that dashboards could show it.

**Fix.** The label is gone. `gridlog certs list` gives an administrator the name for each hash. The alert and the dashboard use the hash.

**Test.** `gateways_and_nodes_count_by_tenant_operation_and_outcome`.

**What remains.** The hash has no key, since nodes and gateways share no secret. It confirms a name that somebody has guessed.
