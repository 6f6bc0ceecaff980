# unknown-place-repeats-tokens-of-an-old-release

This is a form of [unknown-place-repeats-tokens](unknown-place-repeats-tokens.md), whose page has the cause, the fix and the tests.
Backups of release 0.1.0 told no node of their place, so a cluster that was restored from one knew nothing of the others.
