# keep-takes-months-for-minutes

**Found by** an independent test that tried other projects' reported faults on the archive.

**How it showed.** `archive prune --keep 6m` kept six minutes. To restic and borg that is six months.

**Cause.** The library reads `m` as minutes and `M` as months.

**Fix.** One parser, `common::duration`, refuses both, for `--keep`, `--max-lag` and `--floor`. `prune` prints the oldest moment that stays. `settings set` still takes `5m`: no setting may pass a day, so months cannot be meant, and it prints the value.

**Test.** `a_time_in_minutes_or_months_must_say_which`, in the tests of the program.

**Cost.** A script that gives `90m` must give `90min`.
