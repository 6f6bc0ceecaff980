# restored-cluster-is-never-well

**Found by** an independent test of the operator's tools.

**How it showed.** In a restored cluster, `health` took each name that the original had revoked for a mistyped one, for good.

**Cause.** It knows names from the folder's certificates and audit record, and the runbook copies neither.

**Fix.** `init` records the names that its authority has already revoked.

**Test.** The case `revoked-node-stops-the-runbook`.
