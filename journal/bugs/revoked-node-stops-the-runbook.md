# revoked-node-stops-the-runbook

**Found by** an independent test of the archive.

**How it showed.** After "The site is gone", each new node with the name of one that the old cluster had removed got no certificate, and never started.

**Cause.** `init` gave out the same names again, and revoked names are skipped when certificates are made.

**Fix.** `init` puts a number after each revoked name, before it records the generation. It does the same for `admin`, and names that certificate in `cluster.toml`.

**Test.** The case of this name, also with `ADMIN=1`.
