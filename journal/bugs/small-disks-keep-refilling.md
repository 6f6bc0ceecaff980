# small-disks-keep-refilling

**How it showed.** In [the simulator](../simulating-lasting-faults.md), two replicas were down until the log had filled disks that left it about
500 KB. Three clients had about 400 KB of writes in flight. Ten seconds after the replicas were back, writes were still slow in 26 of 30 seeds with five proxy leaders.
The disks filled and a leader was elected about once a second. Nothing was lost.

**Cause.** A batcher whose batches are not logged tries other proxy leaders, and sends them copies. It did so while the log was full too, until every proxy leader held
every batch. Each trim let all the copies in at once, and they filled the log again. That outage made the next copies, and made the clients repeat their writes.

**Fix.** While its proxy leaders report that no write quorum has room, a batcher sends no copies, and that time does not count as waiting (`batcher/writes.rs`).
It still tries other proxy leaders, since its own may only be cut from an acceptor that has room.

**Test.** `service_returns_on_disks_with_little_room_for_the_log` in `crates/testing/sim/tests/lasting.rs`, with the planted bug `batches-move-on-a-full-log`.
Seeds 0 to 239 of `--lasting --small-disks` pass.

**A bug in that fix.** An independent review found that a full log made each batch's wait begin again, where it should only pause. So while the log filled at least every 0.4 s,
a lost batch was never sent again to a proxy leader that seemed well. The wait now pauses. Only the wait before a move begins again, since some proxy leaders hear of room before others.
The test is the script `a_lost_batch_is_sent_again_though_the_log_keeps_filling`, with the planted bug `full-log-restarts-the-wait`.

**Cost.** A batch that is lost while the log is full is sent again up to 2 s after there is room.
