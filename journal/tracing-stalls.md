# Tracing stalls

Ten minutes at the peak had answers of up to 1.4 s that nobody could explain. Nodes timed three stages,
none of them on a replica, and only as histograms, which do not say when. Each hunt began with a build
full of temporary probes, and by then the stall was gone.

| Option | Why not |
| --- | --- |
| A trace that travels with each request | It adds bytes and a clock reading to every operation, and needs the nodes' clocks to agree |
| Sampled traces | A stall in ten minutes touches a thousandth of the requests, and the trace would show only that they waited |
| A log line for each slow stage | An overloaded node would write thousands a second |
| **More stages, and the latest stalls of each node (kept)** | It names the place and the time, but not the request |

None of the first three was built. Requests travel in batches, so a stall is never one request's, and
its place and time are what an operator needs.

The stage that was missing most is `not_running`. A paused virtual machine makes every other stage on
its node look slow. The event loop now notes how late its timers fire. After a round of 50 ms or more it
also asks how much CPU time it was given, and a round that got under half is counted as not running. It reads that
clock at most every 10 ms, because reading it is a system call. A test freezes a node and looks for the stall.

A lane that is blocked shows as `lane_round`, which does not say whether it waited for a processor, a lock
or a page fault. The stalls that prompted this were not looked for again: that takes long runs on a quiet machine.
