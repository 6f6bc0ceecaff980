# plain-collect-set-ends-overwrites

**Found by** an independent test of collection, on a build that did not yet have format 7's rule for it.

It is the part of [raising-the-floor-ends-overwrites](raising-the-floor-ends-overwrites.md) that lies in the state machine, and has the same cause, fix and test.
