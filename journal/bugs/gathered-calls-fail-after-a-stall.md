# Gathered calls failed after a stall

**How it showed.** An independent test of the Go and Python clients froze the replica for 5 s under 100,000 gathered creates. A fifth of them failed.

**Cause.** Each 0.1 s without an answer let 1,024 more calls begin, so that those for a dead shard would hold up no others. The loop could not then
get round them all in time.

**Fix.** After three such stalls with no success, each lets only 16 begin. They are the newest, so a call for a live shard gets through, and its
success lifts the bound.

**Test.** The fault case of this name.

**Cost.** Over 4,096 calls in a row for a dead shard hold up those that were gathered after them, unless some of the newest succeed.
