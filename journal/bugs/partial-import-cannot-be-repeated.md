# partial-import-cannot-be-repeated

**Open.** It concerns only an upgrade from format 3, which is that of the development build `766c1b1c`.

**Found by** the work on [that upgrade](../one-format-number.md), which stated it as a limit. A review of the documents counted it as a bug, since a repeat must get the first answer.

**How it shows.** The cluster is stopped in the middle of a numbered import into a split volume. After the upgrade the import stays half done, and its repeat fails as `session_expired`.
Nothing runs twice, and an import under a new number makes the rest.

**Cause.** In format 3 the client sent such an import in steps, and only the first had the caller's number. The home partition stored that reply as [unfinished](import-runs-twice.md).
The client [no longer takes steps](widest-import-goes-in-steps.md), so nothing carries out the others.

**Why it stays.** The stored reply has only the first step, so carrying out the rest could bring back an entry that a later step made and somebody has deleted.
No release wrote format 3, and the manual now says to let numbered imports end before such a cluster is stopped.

**Test.** The fault case of this name is expected to fail.
