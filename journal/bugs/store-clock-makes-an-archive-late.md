# store-clock-makes-an-archive-late

**Found by** an independent test that tried other projects' reported faults on the archive.

**How it showed.** With the store's clock 3 minutes behind, a current archive was 181 s old, and its window ended before it began.

**Cause.** The newest moment was the earlier of the leader's time and the store's, so that a leader's clock that is ahead could not make a dead archive look fresh.

**Fix.** Windows go by the leaders' clocks alone. For the lag, two times cannot tell which clock is wrong, but growth can. If they differ by 3 s or more, `status` waits 3 s and lists again, and believes the leader only if the archive has grown. The header `Date` was not used, since a file server has none.

**Test.** `a_stores_clock_that_is_behind_does_not_make_a_growing_archive_look_late`, beside the older test of a clock that is ahead.

**Cost.** With such a store, `status` takes 3 s longer.
