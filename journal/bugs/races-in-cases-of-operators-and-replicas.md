# races-in-cases-of-operators-and-replicas

**How it showed.** It was found by reading the fault cases of operators, replicas, security, slow disks and the tree for races in their set-up. It has not been seen in an ordinary run.
With the acceptors' syncs slowed to 100 ms for one second, `shard-restart-replays-too-long` failed in 3 of 3 runs with "cannot write".

**Cause.** The case makes its first directory through a client that waits only 250 ms, and repeats that until it succeeds. An attempt that times out may still run, and then every later one is refused as `exists`. The system was right.

**Fix.** The set-up accepts `exists`, and passed 2 of 2 runs with the same delay. The case's load, limit and verdict are unchanged.
