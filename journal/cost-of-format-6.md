# What format 6 and its fixes cost

No change so far aimed at speed. This asks whether the fixes for losses and wrong answers cost any, and whether the upgrade from 0.3.0 works under production settings.

`db916e27` and `ed05fe77` ran in turn, three times each, on 32 quiet cores that also ran the load.

```sh
export LAYOUT='--shards 2 --replicas 3 --lanes 3 --batchers 3 --unbatchers 3 --tls'
scripts/figures.sh spread one-volume 70 1000000 1100000
GRIDLOG=OLD GRIDLOG_NEXT=NEW scripts/figures.sh roll 500000 60 one-volume
```

| | `db916e27` | `ed05fe77` |
| --- | --- | --- |
| Highest rate with a p99 within 20 ms, in trials of 5 s, millions a second | 0.58, 0.89, 1.03 | 0.96, 1.03, 1.10 |
| CPU an operation in the first 70 s, at 1 million a second, µs | 21.1, 21.6, 20.9 | 20.8, 21.8, 21.3 |
| Seconds that the cores waited for their host, in the whole run | 324, 14, 6 | 8, 16, 6 |

**Neither a gain nor a cost shows.** The new build's median is within the old one's range, and the host disturbed the old one's first run.
Neither build kept the p99 within 20 ms through those first 70 s, in which the planner spreads the volume. No answer was wrong, and the replicas agreed.

## The upgrade under load

A cluster of 0.3.0 carried 500,000 operations a second. A third of its nodes at a time got the new program, and then `upgrade finish` ran, 21 to 25 s into the minute.
In three runs no request was refused, no answer was wrong, and the replicas agreed. The lost service was 0.09, 0.12 and 0.27 s.
The p99 of the writes over the minute was 75, 84 and 136 ms, so an upgrade at this rate does not keep the 20 ms.

## A second comparison

The same product code ran against `db916e27` again, on a host that was disturbed more often. Again neither a gain nor a cost shows.

| | `db916e27` | `4ddfebc5` |
| --- | --- | --- |
| Highest rate, millions a second | 0.46, 0.83, 1.21 | 0.62, 1.21, 1.10 |
| CPU an operation in the first 70 s, µs | 20.1, 20.7, 21.8 | 20.5, 21.5, 22.0 |
| Seconds that the cores waited for their host | 586, 257, 1 | 350, 2, 3 |
