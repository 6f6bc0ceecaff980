# The workload `store` is slower than in 0.3.0

One run of [the release's figures](../figures-of-0.4.0.md) showed it, and three alternating runs confirmed it. Each offered 400,000 a second for 22 s, so that the planner could spread the volume, and then searched with trials of 2 s.

| | `db916e27` | 0.4.0 |
| --- | --- | --- |
| Thousands a second, with a p99 within 20 ms | 469, 500, 500 | 264, 406, 406 |
| CPU an operation, with the load's, µs | 42, 40, 41 | 54, 45, 47 |
| Partitions, and split directories | 14, and 6 to 11 | 11, and 2 or 3 |
| The busiest thread of a replica in the first 22 s, % | 50 to 53 | 53 to 96 |

The host disturbed the first pair. **The cause is not traced.** In a replay the lanes take [0.73 of the old time](../prefetching-in-step.md) for this workload's writes, so we suspect the planner, which now makes fewer partitions.
Splitting the volume by hand in the same way for both builds would test that.
