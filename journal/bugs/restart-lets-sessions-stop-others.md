# restart-lets-sessions-stop-others

**Found by** an independent test of the fix of [sessions-of-a-full-volume-stop-others](sessions-of-a-full-volume-stop-others.md).

**How it showed.** A full volume's tenant had 74,000 sessions, and a small volume still grew. After a restart it got `no_space`.

**Cause.** The `Baseline` is only in the process, and the first measurement took all open sessions for it.

**Fix.** `Baseline::after_load` works a baseline out from the state. Sessions count as added if they can have taken the shard beyond nearly full, up to the 16 MiB that the grace pays for.
The capacity that the log records stays as a ceiling, so a restart does not raise it. Logging the baseline would be exact, but needs a new record for what is only a local judgement.
Taking every session as added would refuse new ones to a tenant that had many before.

Stored results still get a new baseline at a restart, so a tenant can then add its part again until they expire.

**Test.** The fault case of this name, and `the_results_sessions_and_feed_of_a_full_volume_leave_room_for_a_small_one`.

**Cost.** After a restart, the volumes of a full shard with many sessions may take up to 16 MiB of the grace.
