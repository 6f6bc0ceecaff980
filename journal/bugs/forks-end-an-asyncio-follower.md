# forks-end-an-asyncio-follower

**Found by** an independent test of the fix of [child-of-a-follower-aborts](child-of-a-follower-aborts.md), which caused it.

**How it showed.** A process that forked every 200 ms ended its asyncio follower with `Unavailable`, on a healthy cluster.

**Cause.** Each fork ended the long poll, and each retry was another whole one.

**Fix.** A long poll is sent again without its wait.

**Test.** The case of this name.
