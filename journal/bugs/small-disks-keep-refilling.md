# small-disks-keep-refilling

**This bug is open.**

**How it showed.** In [the simulator](../simulating-lasting-faults.md), two replicas were down until the log had filled disks that left it about
500 KB. Three clients had about 400 KB of writes in flight. Ten seconds after the replicas were back, writes were still slow in 8 of 30 seeds, six of
them with five proxy leaders. In the worst, the disks filled and a leader was elected about once a second until the run ended, five seconds later. Nothing was lost.

**Cause.** We read one trace. The acceptors were sent five to ten times as much as the clients wrote, so waiting writes are logged many times. It seems that copies
gather at several proxy leaders during the outage. Each trim lets them all in at once, and they fill the log again. The refused slots cause an election and further copies.

**What is left.** No fix has been tried. It should bound the copies of a batch that proxy leaders keep while the log is full. Disks that leave the log
about 8 MB do not show it under that load. The simulated margin of free space was 512 KiB, where a node's is 64 MiB, and we have not tried real processes.

**Test.** `service_returns_on_disks_with_little_room_for_the_log` in `crates/sim/tests/lasting.rs`, which is expected to fail.
