# older-file-ends-a-key-for-good

**Found by** an independent test of the fixes of earlier finds.

**How it showed.** A client was given a further volume, an older `ca.pem` was copied by mistake, and the right one was put back. The client's key stayed refused. Release 0.4.0 recovers.

**Cause.** An older file cannot be told from [one that was tidied to take that volume](last-grant-is-taken-for-an-older-file.md), so the node narrows the grant and remembers that.

**Open.** Narrowing only while that file is there would let a stale file give a taken volume back, which is worse. A true fix needs an order among the lines, such as a time in each.

**Test.** The fault case of this name is expected to fail.
