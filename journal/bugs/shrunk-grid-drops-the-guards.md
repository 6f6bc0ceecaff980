# shrunk-grid-drops-the-guards

**Found by** an independent test that began from reading the code.

**How it showed.** While the grid had two rows, `member remove` took one of two leaders, or one of three replicas, without `--force`.

**Cause.** The guard compared only the worst loss before and after.

**Fix.** It compares each role and each shard by itself. A test had asserted that a cluster with one leader may give up its second proxy leader
unasked, and now asserts the opposite.

**Test.** `the_guards_hold_while_the_grid_is_shrunk`.
