# A simulated replica's copy kept starting again

**How it showed.** In `gridlog-sim --lasting`, the log fills small disks while two replicas are away. In 7 of 200 such runs, one replica was still copying a peer's checkpoint 15 s after its return.
CI has six seeds of this kind, so any change could make it fail. In the run that we traced, the replica began seven copies in 13 s, and each was ended by a replaced file.

**Cause.** It was a mistake of that world. The sources had over 10 MB of room. But the world takes the tiny tuning, in which a replica queues only 32 KiB for its journal, and it pads each write to 2 KB.
So more than 16 writes between two saves were dropped from the journal. Such a lapse makes a checkpoint urgent, and an urgent checkpoint rightly ignores a copy's hold.
A node queues megabytes, and saves more often as its load grows.

**Fix.** In the worlds that fill disks, a replica queues 1 MiB. The seeds, the load, the disks, the time limits and the oracles are unchanged. The other worlds keep the tiny queue, and so still have lapses.

**What is left.** Of 401 runs, 2 still miss the limit. The simulator copies in chunks of 256 bytes, so a copy takes 7 s. When the first replica is back and the log goes on, its source may lapse once, and the other's copy then starts again.
Both runs pass if they are given 10 s more. Part of the delay was [copy-leaves-its-source-too-soon](copy-leaves-its-source-too-soon.md), and the rest is [urgent-checkpoint-restarts-a-copy](urgent-checkpoint-restarts-a-copy.md). On a node too, a copy starts again whenever its source must write an urgent checkpoint.

**Test.** `clients_are_served_while_a_fault_lasts_and_no_promise_is_broken` failed for seed 83.

**Cost.** None. The system is unchanged.
