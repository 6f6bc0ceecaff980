# cut-drain-leaves-a-dead-twin

**Found by** an independent test of the fix of [dead-twin-blocks-a-drain](dead-twin-blocks-a-drain.md).

**How it showed.** A drain was killed while it waited for a spare. Its repeat found no node on the host, and the dead twin stayed.

**Cause,** by reading. The healer removes the original once the spare has saved the shard, and knows nothing of twins.

**Open.** The case of this name shows it. No fix has been tried.
