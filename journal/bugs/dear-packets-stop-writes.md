# dear-packets-stop-writes (open)

**Found by** [a run on 129 machines of one core](../three-zones-rehearsal.md#129-machines-of-one-core), where writes stopped at 10,000 to 17,000 a second.

**Cause and fix.** The simulator puts it down to hurried pings, which [now slow down where messages queue](../congestion.md). `the_default_settings_serve_on_machines_whose_messages_are_dear` holds that in the simulator.

**What was tried on real processes.** [A script](../../tools/fault-suite/cases/links/dear-packets-stop-writes.py) runs 48 sidecars and 12 replicas, and makes each send and read of the proxy leaders and acceptors sleep. Each figure is one run on five cores.

| Cost of a packet, and requests a second | Answered by `766c1b1c` | By this release |
| --- | --- | --- |
| 100 µs, 20,000 | All, in a mean of 51 ms | All, in 23 ms |
| 500 µs, 8,000 | All, in 116 ms | All, in 103 ms |
| 100 µs, 60,000 | 36% | 90%, but only 76% with no such cost |

So writes did not stop, but the older program's did not either. The last row shows only that five cores were full.

**Dearer packets reproduce it.** These runs had 18 replicas, syncs of 20 ms and 8,000 requests a second, of which half were writes. Each figure is one run on four cores.

| Cost of a packet | Writes a second by `766c1b1c` | By this release |
| --- | --: | --: |
| 0.5 ms | 3,980 | 3,967 |
| 1 ms | 2,772 | 4,035 |
| 2 ms | 0, while reads went on, as on the real machines | 294, and reads failed too |

So the fix helps on real processes, but only moves the point of collapse.

**What fills the nodes at 2 ms** is the number of their links, and not the load. In one run of 0.4.0, which answered 86% in a mean of 3.2 s, we read their counters from second 5 to 13. Another answered 53%.

| Each of the three | Reads and writes of sockets a second, of 500 at most | Its work, a second |
| --- | --- | --- |
| Proxy leaders | 390 to 440 | 2 or 3 slots, in 6 to 11 rounds |
| Acceptors | 370 to 420 | 9 votes |

Each has about 70 peers, so one round that reads and answers half of them takes 140 ms. Announcing 9 votes to 18 replicas is 160 of an acceptor's packets. We take most of the rest for pings and watermarks, since the counters do not tell kinds apart.
A write needs several such rounds, a batch took 3 to 5 s, and windows that allow for 300 ms of stalls refuse part of the load. Pings are already as rare as finding a failure allows.
Only fewer links would help, as with a tier of batchers between the sidecars and the log, and that would cost every sound cluster a hop. So this stays open.

**Test.** The fault case of this name is the last row, and is expected to fail. It did in 18 of 21 runs on overloaded cores.
