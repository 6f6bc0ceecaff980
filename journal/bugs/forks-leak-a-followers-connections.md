# forks-leak-a-followers-connections

**Found by** an independent test of the first fix of [child-of-a-follower-aborts](child-of-a-follower-aborts.md), which caused it.

**How it showed.** Beside 16 followers, 60 forks left 51 more connections open. In one run a child also hung.

**Cause.** That fix sent each poll over the watches' channel, which is replaced after 512 calls. A channel with a cancelled call was apparently never freed, and a fork did not wait for a thread that was opening one.

**Fix.** That design is gone. Polls use the client's one shared stream.

**Test.** The case of this name.
