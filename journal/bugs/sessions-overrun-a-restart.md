# sessions-overrun-a-restart

**Found by** tracing [random-mix-passes-the-memory-bound](random-mix-passes-the-memory-bound.md). The resident size was sampled every 30 ms, and the highest peaks came during loads.

**How it showed.** A replica with one lane and 120,000 sessions ran in 74 MiB, and took 173 to restart.

**Cause.** Each lane has a copy of the session table, and the limit counts those of the serving lanes. A load also had one in each of its four temporary lanes, one in the manifest, and a last clone.

**Fix.** The manifest is dropped before the replay, and the clone is gone. The temporary lanes run only while their tables fit in a sixteenth of what the process may take beside the state.
The reader of the journal counts the records that could open a session, and hands the rest of the replay to the serving lanes before the tables can pass that. The same restart now takes 78 MiB.

Choosing the lanes by the table's capacity would be simpler, but would give every replica under about 1 GiB a replay on one thread. Going by the manifest alone misses sessions that the journal opens.

**Test.** The fault case of this name. `a_replay_that_leaves_its_temporary_lanes_for_many_sessions_gives_the_same_state` checks the handover.

**Cost.** A replica with under four lanes replays on only those once it has over about 11,000 sessions, or 36,000 for each GiB of a larger limit. Snapshots are still read on four threads.
