# upgrade-misses-old-nodes-that-were-added

**Who found it.** An independent test of the operator's tools.

**How it showed.** One machine was upgraded from format 3 while the others, which were all later members, still ran the old program. Its nodes started and marked their folders, so there was no way back.

**Cause.** The guard asked only the members in `cluster.toml`.

**Fix.** It also asks those of the folder's saved membership, which it reads without marking the folder.

**Test.** The script that showed it. `saved_membership` is also covered by the test of [replaced-machines-do-not-start-again](replaced-machines-do-not-start-again.md).

**Cost.** None.
