# hung-disk-keeps-a-stopped-node-alive

**Found by** an independent test of [the saved pulses](witness-forgets-a-revert.md), which caused it.

**How it shows.** A batcher's file system is frozen, and the batcher is killed. It keeps its port and its folder's lock until the disk returns.

**Cause.** Every role now writes its pulses once a second, and the kernel ends a process only once all its threads have left their system calls.

**Open.** The old bug could lose writes, so the fix stays. The roles that need no disk could save their pulses in memory that outlasts the process, at the price of forgetting them in a reboot.

**Test.** The fault case of this name is expected to fail.
