# Spread or whole

**The problem.** No shipped workload should carry less than 90% of what it carries with the planner paused. That had only been measured on a few cores of a busy machine,
where [`publish` carried 53%](cheaper-transactions.md#publish-is-still-worse-off-once-it-is-spread).

## `565f0fbd` on 32 quiet cores

`TRIAL=2 SETTLE=14 scripts/spread-or-whole.sh` ran on 32 AMD EPYC cores, with 4 million files in one volume, on 2 shards of 2 replicas with 4 lanes each. Each figure is one search, to within 10%.
No answer was wrong, and the replicas agreed.

| Thousands a second | Whole | Spread | Ratio | Partitions | µs an operation, whole and spread |
| --- | --- | --- | --- | --- | --- |
| `full-quotas` | 563 | 1,400 | 2.49 | 23 | 25, 17 |
| `one-volume` | 731 | 1,668 | 2.28 | 20 | 16, 14 |
| `giant-directory` | 700 | 1,452 | 2.07 | 21 | 16, 16 |
| `publish` | 375, 375 | 713, 648 | 1.90, 1.73 | 17 | 31, 33 |
| `mkdir-and-rename` | 350 | 554 | 1.58 | 18 | 32, 41 |
| `large-renames` | 924 | 924 | 1.00 | 25 | 14, 21 |
| `deep-paths` | 250 | 234 | 0.94 | Not cut | 45, 50 |
| `rename-heavy` | 325, 300 | 264, 281 | **0.81**, 0.94 | 18, 17 | 35, 80 |
| `long-pages` | 1,080 | 759 | **0.70** | 30 | 14, 30 |
| `quota-churn` | 1,008 | Out of time | | | |

We had expected `publish` to fail, and had not suspected `long-pages`.
