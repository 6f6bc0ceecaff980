# dry-run-hides-a-directory-that-is-opened

**Found by** an independent test of [the new planner](../rollback-rules.md).

**How it showed.** Only a link was missing. The dry run said that it would be made, and the real run opened a deleted directory and moved the link back.

**Cause.** [The same](unread-directory-is-made-again.md): nothing counted as missing, so no unread directory was named.

**Fix.** The same.

**Test.** The fault case of this name.
