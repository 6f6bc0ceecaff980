# dear-packets-stop-writes (open)

**Found by** [a run on 129 machines of one core](../three-zones-rehearsal.md#129-machines-of-one-core), where writes stopped at 10,000 to 17,000 a second.

**Cause and fix.** The simulator puts it down to hurried pings, which [now slow down where messages queue](../congestion.md). `the_default_settings_serve_on_machines_whose_messages_are_dear` holds that in the simulator.

**What was tried on real processes.** [A script](tests/dear-packets-stop-writes.py) runs 48 sidecars and 12 replicas, and makes each send and read of the proxy leaders and acceptors sleep. Each figure is one run on five cores.

| Cost of a packet, and requests a second | Answered by `766c1b1c` | By this release |
| --- | --- | --- |
| 100 µs, 20,000 | All, in a mean of 51 ms | All, in 23 ms |
| 500 µs, 8,000 | All, in 116 ms | All, in 103 ms |
| 100 µs, 60,000 | 36% | 90%, but only 76% with no such cost |

So writes did not stop, but the older program's did not either. The last row shows only that five cores were full. The bug was not reproduced, and that takes more cores or the real machines.
