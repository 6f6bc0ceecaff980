# broken-link-is-waited-for

**How it showed.** We reran [votes-behind-a-bad-host](votes-behind-a-bad-host.md) on real processes after its fix, with one fault after another. Four faults of 30, all in a row, stopped service for as long as they lasted, which was 13 s.
The leader took no new ballot meanwhile. Nothing was lost.

**Cause.** The leader [waits longer for a value that is crossing a link](one-large-batch-stops-the-log.md) with each ballot in which that happens, and goes on doing so once a wait has helped. A fault that ends during a wait counts as such help.
For a proxy leader that lagged the others, one report that the value was crossing began the whole wait. It did not matter that the connection then broke, and the reports stopped.

**Fix.** The leader waits so long only while the reports keep coming, as it already did for a proxy leader that does not lag the others.

**Test.** `a_link_that_loses_large_messages_is_left_quickly_though_thin_ones_were_just_waited_for` in `crates/log/protocol/tests/scripts/bad_links.rs`, which fails without the fix.
On real processes, service then continued through all of 38 such faults.

**Cost.** None is known.
