# fork-waits-for-each-client

**Found by** an independent test of the fix of [child-of-a-busy-client-aborts](child-of-a-busy-client-aborts.md), which caused it.

**How it showed.** With several asyncio clients whose calls were stuck, a fork took about 5 s, and a lease whose renewals it held back was lost.

**Cause.** The fork waited a second for each shared stream in turn.

**Fix.** The streams share one deadline.

**Test.** The fault case of this name.
