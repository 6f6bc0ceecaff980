# backups-can-be-forged

This bug is open.

**Found by** a reading of the documents.

**How it shows.** A backup is replaced with one from a stranger's cluster, and `restore --check` accepts it. The holder of a backup key can also tell the nodes of a backup that it never took.

**Cause.** A manifest has checksums and no signature, and nodes cannot see the place.

**Why it is open.** Signing is the small part. Every earlier backup is unsigned and must still restore, so a forger would only remove the signature. A restore would have to demand one unless told otherwise,
and to have an authority that does not come from the backup, when the site and its `ca.pem` may be gone. That is a new feature with new steps in every runbook, and we did not build it.

**Test.** The fault case of this name is expected to fail. The false report has no test.
