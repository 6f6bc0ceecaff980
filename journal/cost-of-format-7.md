# What format 7 and its fixes cost

With production settings the fixes cost nothing that these runs can show. The log alone and many tenants have not been timed on a calm host.

## On a calm host

Release 0.4.0 (`3669940f`) and `8276d5ab` ran the first command below alternately, on 32 cores that waited at most 2.2 s for the host's in a run. Nothing was refused or wrong.

| Build | One volume at a million a second: p99 of writes and reads, ms | CPU an operation, µs | Holds, thousands a second |
| --- | --- | --: | --: |
| 0.4.0 | 12.7, 8.1 | 15.31 | 1,980 |
| New | 11.7, 7.3 | 15.32 | 1,650 |
| 0.4.0 | 11.2, 7.0 | 15.30 | 1,980 |
| New | 11.7, 7.2 | 14.99 | 1,980 |
| 0.4.0 | 10.8, 6.8 | 14.75 | 1,815 |
| New | 11.4, 7.1 | 14.90 | 1,980 |

The new build's worst run missed 1,815 with a p99 of 20.3 ms.

## An earlier try, on a noisy host

**These runs settle nothing.** Both builds varied by a factor of 1.5 or more, and the new one had the lower medians. Its best run equals the old build's best on one volume, and is 9% below it on `kv`.

Release 0.4.0 (`3669940f`) and `44116e8b` ran alternately, three times each, on a virtual machine of 32 cores that ran nothing else. Its host had other tenants.

```sh
METRICS=1 CORES=15-31 BENCH='--threads 8' LAYOUT='--servers 3 --tls --pin' scripts/figures.sh spread one-volume 8 1000000 1650000
TRIAL=3 scripts/figures.sh number kv 4600000
```

The runs are in their order. Rates are thousands a second, and CPU is in µs an operation. The last column is how long the cores waited for the host's, in all. No run refused a request in the trials shown, or gave a wrong answer.

| Build | One volume at 1,000: p99 of writes and reads, ms | CPU | One volume holds | `kv` holds | CPU | Waited, s |
| --- | --- | --: | --: | --: | --: | --: |
| 0.4.0 | 359.7, 398.1, which fails | 18.85 | 566 | 3,234 | 6.12 | 84.3 |
| New | 65.9, 95.4, which fails | 18.92 | No rate, down to 165 | 1,819 | 8.37 | 79.1 |
| 0.4.0 | 11.2, 7.1 | 15.26 | 1,547 | 3,738 | 5.42 | 28.5 |
| New | 12.5, 7.8 | 15.88 | 1,815 | 4,600 | 4.65 | 1.0 |
| 0.4.0 | 11.8, 7.4 | 15.23 | 1,815 | 5,060 | 4.37 | 0.8 |
| New | 17.7, 11.3 | 16.86 | 696 | 1,941 | 10.22 | 4.0 |

- **In the two calmest runs,** the fourth and fifth, the new build took 4% more CPU at a million a second, and held the same rate. On `kv` it held one step of the search less.
- **The last run is not explained.** Its cores hardly waited, and it held under 40% of the best rates. The host may have been slow in a way that the wait does not show, or the new build may have stalls that the old one lacks.
  The search goes down at each trial that misses its p99, so a few stalls lower its result a long way. It did not recur on the calm host.
