# drained-machine-cannot-come-back

It has the cause, the fix and the test of [replaced-machines-do-not-start-again](replaced-machines-do-not-start-again.md).
