# stock-is-taken-too-early

**How it showed.** One simulated seed in 115,000 failed with `CatchUp: replica 2 has not stopped`, though nothing unsafe had happened.

**Cause.** The oracle was wrong. In a world whose log begins again, it looked at the earlier log's replicas a fixed 3 s after the calm. A
late message had kept two patient acceptors out of elections for 5 s, so the new log's first slot was chosen just before the check, and
no node had heard of it yet.

**Fix.** The 3 s now count from the later of the calm and the choice of the first slot. A world counts as one whose new log was prevented
only after the longest abstention as well. The checks themselves are unchanged, and more worlds now reach them.

**Test.** The simulator's `replicas_of_an_earlier_log_stop_though_the_new_log_begins_late` holds back the first election. With the fixed
wait it fails with the same message.

**Cost.** None.
