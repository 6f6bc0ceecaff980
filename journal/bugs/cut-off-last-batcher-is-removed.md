# cut-off-last-batcher-is-removed

**How it showed.** An independent review read the fix of [`change-counts-on-a-node-that-cannot-work`](change-counts-on-a-node-that-cannot-work.md). It let `member remove` take the last running batcher without `--force`
if that batcher was cut off just then, which every batcher is while all shards are down. Before, that was refused. The same held for an unbatcher, and for moving the last serving replica of a shard.

**Cause.** A part that was not at work was taken to have nothing to lose. But a cut heals, and a removal does not.

**Fix.** A change is refused if it leaves a part without a node at work, or without a running node, when it had one.

**Test.** `the_last_running_node_of_a_role_is_kept_even_while_it_is_cut_off` in `client/tests/health.rs`.

**Cost.** Such a change needs `--force` again.
