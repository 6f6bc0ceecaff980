# other-tenants-starve-a-txn

**Who found it.** An independent test of tenants.

**How it showed.** A `txn` of 20 steps on entries of 8 KiB, in four partitions, took 10 ms alone. Beside 600 light renames a second among 80 other volumes, it ended as `unknown` after 10 s, every time.

**Cause.** The limiter of growth judged each participant's vote by itself, against its account's share of the budget. Every account that had asked lately got an equal share, however little it used.
So the first votes used up the share, a later one was held back, and the transaction aborted. Each attempt did the same.

**Fix.** From format 5 on, the share decides only whether a transaction may begin. Once one of its votes has been admitted, the others are held back only if the whole budget is spent.
They are still charged, so the account's next transaction waits until the debt is repaid. The limiter already remembered the votes that it had admitted, so it has no new state.

Admitting the later votes without any check was rejected. Many transactions with a small first vote and large later ones could then pass the bound on memory.

**Tests.** The fault case of this name, and the two tests in `execution/src/transaction/growth.rs`. One also holds format 4 to its old rule, which the upgrade cases have too few volumes to reach.

**Cost.** A second pass over at most 1,024 remembered votes, for each paced vote. A tenant can borrow more within one interval than before.
What light accounts leave unused still does not go to the others, so beside them a tenant's large transactions are spaced further apart than the budget demands.
