# drills-that-could-not-fail

**How it showed.** `gridlog drill hostile-tenant` printed the quiet tenant's refusals and p99, and passed whatever they were. The test of `drill triggers` asked only that the
exit status agree with the rows, so it passed if the cluster never recovered.

**The cause.** Both figures depend on the machine, and were left to the reader.

**The fix.** The first drill fails if the quiet tenant is refused, or if its p99 passes `--within-ms`. The default of 250 ms is just above the worst that has been measured.
CI shares its machine, so it passes `--noisy`. At first that lifted both demands. Now a refusal fails the drill there too, unless a quiet client went unanswered for over a second, which is the promise's own exception.
The p99 cannot be demanded there. In six runs beside a load average of 130 to 160 on 32 cores, it was between 230 and 750 ms, and the quiet tenant was never refused.
CI judges a quiet tenant's waits in the simulator, whose time does not depend on the machine. On real processes they are part of [flow-promise-is-not-kept](flow-promise-is-not-kept.md).
The test of the triggers demands a recovery from each, within 15 s and to a p99 of 5 s. That tells a cluster that stays down from a slow machine.
The promised 2 s are checked in simulated time, by `service_is_normal_2_s_after_each_trigger_of_the_drill`. It applies each of the drill's triggers to each role, for a second and at the drill's load,
and allows none of its 22 runs a refusal or twice the p99. It fails if nodes are made deaf for 3 s after a freeze. In a sweep of 440 seeds one missed that, after all batchers had been frozen, which is part of [flow-promise-is-not-kept](flow-promise-is-not-kept.md).

**The tests.** `on_a_noisy_machine_only_an_outage_excuses_a_refusal`, `the_drill_of_a_hostile_tenant_fails_if_the_quiet_one_waits_too_long`, and `the_drill_fails_if_the_only_link_to_the_log_stays_cut`, which now has the same generous limits.

**The cost.** Those tests take about a minute longer. A script that runs the first drill may now see it fail.
