# moved-node-runs-twice

It has the cause, the fix and the test of [replaced-machines-do-not-start-again](replaced-machines-do-not-start-again.md).
