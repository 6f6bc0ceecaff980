# recorded-tree-always-fails

**How it showed.** `tools/outside-check/run record --tree`, followed by `check`, could never pass. On a healthy cluster
it said "some recorded volume was never seen on several shards", while `gridlog status` showed all four so. The system was not at fault.

**The cause.** The judge demands a note that each recorded volume was on several shards, so that a run which never spread a
volume does not count as a pass. Only the runner of faults wrote those notes, and `record` runs no faults.

**The fix.** The client that splits directories now reads `status --json` after every fourth split, and writes the notes. Both ways
of recording run that client. The demand is unchanged, so the check is as strict as before. `record --help` now says that `--tree`
needs several shards and `auto-split stress`.

**The test.** `test_volumes_on_several_shards_are_noted_without_a_runner_of_faults` in `tools/outside-check/test_recording.py` failed
before the fix and passes with it. Its neighbour shows that volumes which stay on one shard still fail the run. The case that showed
the bug, 40 s of `record --tree` on three shards, now passes `check`.

**The cost.** None.
