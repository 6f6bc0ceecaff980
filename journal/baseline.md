# The baseline

Commit `331305f`, tagged `baseline`, is the first version that does the main job from start to finish.
Later work is measured against it.

These are the highest rates of the mix that held for 5 s with p99 within 20 ms, from pipelined clients
on 20 million files. The machine had 32 AMD EPYC cores, and also ran the load.

| Layout | Operations/s | p99 of writes and reads | What stopped it |
| --- | --- | --- | --- |
| `--shards 4 --replicas 2 --lanes 2 --batchers 3 --unbatchers 3` | 1,875,000 | 16.4 and 14.9 ms | The hottest lane, 87% busy |
| `--plain` | 875,000 | 19.7 and 16.6 ms | The leader's thread, 97% busy |

Three later runs of the first layout gave 1,575,000, 1,980,000 and 1,980,000. The plain one ran once.

```sh
git worktree add ../baseline baseline && (cd ../baseline && cargo build --release)
export GRIDLOG=../baseline/target/release/gridlog BENCH='--threads 11'
scripts/figures.sh number larchmont 2000000
LAYOUT=--plain scripts/figures.sh number larchmont 1000000
```

The generator has 11 threads, not that commit's default of 8, so that old and new are offered alike.
[Performance](figures-on-one-machine.md) has the comparison. The tuning since then made the log alone 2.7
times as fast, and the mix 1.5 times.
