# up-needs-the-revoked-admin

**Found by** an independent test of the operator's tools.

**How it showed.** After `certs revoke admin`, `gridlog --as root up` did not start its cluster.

**Cause.** `up` makes its configuration itself, and ignored `--as`.

**Fix.** It shows the certificate that `--as` names.

**Test.** The case of this name.
