# healer-removes-a-new-machine

An independent test found that the healer replaced the twin of `member replace --host` if its machine was started later than `--rebuild-after`.
The command then failed. The fix and the test are those of [new-shard-uses-up-spares](new-shard-uses-up-spares.md).
