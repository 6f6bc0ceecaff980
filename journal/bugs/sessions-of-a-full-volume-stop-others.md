# sessions-of-a-full-volume-stop-others

**Found by** an independent test of the fixes.

**How it showed.** Under a limit of 256 MiB, a tenant whose volume was full and watched opened 74,000 sessions, which is its share. The state went from 242 to 257 MiB,
and a volume of 3% got `no_space`.

**Cause.** The session table had a fixed eighth of the limit, and a lone volume leaves only a seventeenth.

**Fix.** On a nearly full shard, sessions that are added are first charged to the grace, up to 16 MiB, and so leave the free memory to the volumes.
The replica also logs a capacity that lets one tenant add only that and 1/128 of the limit. See [One count of memory](../one-count-of-memory.md).
A first try only lowered the capacity. It passed, but at 256 MiB one full shard then held every tenant of the cluster to about 10,000 more sessions.

**Test.** The fault case of this name, and `the_results_sessions_and_feed_of_a_full_volume_leave_room_for_a_small_one`.

**Cost.** Above a limit of about 300 MiB, a nearly full shard lowers the number of new sessions in the whole cluster. If its replica dies then,
the lower number holds until that replica returns or is replaced.
