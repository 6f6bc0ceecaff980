# cut-drain-leaves-a-dead-twin

**Found by** an independent test of the fix of [dead-twin-blocks-a-drain](dead-twin-blocks-a-drain.md).

**How it showed.** A drain was killed while it waited for a spare. Its repeat found no node on the host, and the dead twin stayed.

**Cause,** by reading. The healer removes the original once the spare has saved the shard, and knows nothing of twins.

**Fix.** A drain removes a replica's dead twin in the change that gives the shard to a spare. If a spare has it already, the drain removes the twin before it waits. The healer removes no other kind of original, so the other twins still leave with theirs.

**Test.** The case of this name. The spare can save the shard before the drain first asks, as in 1 of 12 runs before the fix. There is then nothing to interrupt, so the case starts afresh if that drain succeeded.

**Limits.** If the healer has removed the original before any drain began, its twin takes `gridlog member remove`.
