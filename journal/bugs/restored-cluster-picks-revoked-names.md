# restored-cluster-picks-revoked-names

**Found by** an independent test of the operator's tools.

**How it showed.** `shard add` always failed in a restored cluster, since it chose names that the original had revoked.

**Cause.** Commands avoided only the names in their own membership, and a restored cluster counts its nodes from the start.

**Fix.** Each command that makes up a name passes over revoked ones, with `edit::first_free`. A twin is now found by the start of its name, so that a repeat does not depend on `ca.pem`.

**Test.** The case `revoked-node-stops-the-runbook`.
