# Timing recovery from a trigger

**The problem.** The cluster collapsed in cases just beside its benchmarks, and no command showed it. The drills of failover and overload
time a few quiet clients under a fixed load, and stop that load between their phases. A collapse that feeds on its own backlog ends
when the load stops, so they could not see one.

**The decision.** `gridlog drill triggers` uses the existing load generator, cluster and relay. The generator gained two things: a pause or a
surge within one trial, and latency histograms for each tenth of a second. These choices were reasoned, and not measured against each other.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does the load change? | Within one trial, so the backlog of an overload is still there when the rate falls | Trials in a row. The generator waits for every answer between them, which is itself a cure |
| Which second does a request count in? | The one in which it was due, so a stall shows as slow seconds | The one in which it was answered, so a stall shows as seconds with no latencies |
| For how long must the p99 be normal? | Three seconds in a row. Later slow seconds are counted beside the verdict | Until the trial ends. One stall of the machine would then pass for a collapse, and a longer trial would be a stricter one |
| For how long must nothing be refused? | Until the trial ends | Three seconds, which is less than a stuck request takes to time out |
| What is goodput? | The timely answers that came during the overload | The timely answers to requests that were due in it. Those are served for longer than the overload lasts, so the rate is too high |
| Where are links cut? | In a second cluster, behind the relay | In the only cluster. The relay would slow every trigger, and it hides that a restarting node refuses connections |

**What it cannot see.** The drill judges only what clients see. A replica that falls ever further behind while its peers answer shows in no row.
