# A client far from the cluster kept changing batchers

**How it showed.** With messages that take up to 400 ms, 7 of 200 simulated runs had requests that got no answer within 10 s. In the one that was traced, a client moved to another batcher
every 1.5 s, which is sooner than a result came. Each move lost the results that were on their way.

**Cause.** A session leaves a batcher that has been silent for 200 ms, and doubles that time after each brief stay. But it counted the search for the next batcher as part of the stay.
Far from the cluster the search alone takes about a second, so no stay was brief.

**Fix.** The stay ends when the silence begins.

**Test.** `a_cluster_whose_messages_take_400_ms_answers_every_request_once_it_has_started` failed in its first seed without the fix.

**Cost.** A session whose new batcher fails within a second now always waits twice as long for the one after it.

**What is left.** In 1 of the 200 runs, one of about 3,300 requests still timed out. Its cause was not looked for. It is counted under [flow-promise-is-not-kept](flow-promise-is-not-kept.md).
