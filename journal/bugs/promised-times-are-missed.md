# promised-times-are-missed (open)

**Found by** [the checks of the promises](../checking-the-promises.md). At a load of 150 to 480 on 32 cores, at least 17 recoveries took over 2 s. Few were traced.

**The search.** [A script](tests/promised-times-are-missed.py) runs 12 nodes beside ten busy programs for each core, with syncs of 20 ms. It freezes and restarts all the nodes of each role in turn.
In one run, 11 of 12 recoveries took 0.7 s or less. A restart of all acceptors took 2.4 s, and one thread spent 1.8 s of that waiting for a core.

The fault case lets every node run for a tenth of the time. One write then takes 1.2 to 1.5 s with no other fault. The recovery from that restart took 2.9 to 5.0 s in four runs, and 0.8 s in the control.

**Cause.** That recovery is a chain of steps: the start, the handshakes, an election, and the write. On a starved machine each step waits for a core. Here the chain took as long as two to four writes.
We found no timer that makes it longer, but did not trace each step. The earlier misses that were traced were replays of the journal, which is [large-shard-restarts-slowly](large-shard-restarts-slowly.md).

**Why it is open.** No fixed time can hold on machines of any slowness. Nothing was changed. The gaps of 13 and 16 s that were once seen did not recur.

**Test.** The fault case of this name is expected to fail.
