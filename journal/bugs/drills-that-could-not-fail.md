# drills-that-could-not-fail

**How it showed.** `gridlog drill hostile-tenant` printed the quiet tenant's refusals and p99, and passed whatever they were. The test of `drill triggers` asked only that the
exit status agree with the rows, so it passed if the cluster never recovered.

**The cause.** Both figures depend on the machine, and were left to the reader.

**The fix.** The first drill fails if the quiet tenant is refused, or if its p99 passes `--within-ms`. The default of 250 ms is just above the worst that has been measured.
CI shares its machine, so it passes `--noisy`, and checks what it checked before. Scripted tests hold the isolation there.
The test of the triggers demands a recovery from each, within 15 s and to a p99 of 5 s. That tells a cluster that stays down from a slow machine, and does not check the promised 2 s.

**The tests.** `the_drill_of_a_hostile_tenant_fails_if_the_quiet_one_waits_too_long`, and `the_drill_fails_if_the_only_link_to_the_log_stays_cut`, which now has the same generous limits.

**The cost.** Those tests take about a minute longer. A script that runs the first drill may now see it fail.
