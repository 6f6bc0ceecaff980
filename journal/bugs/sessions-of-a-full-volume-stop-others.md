# sessions-of-a-full-volume-stop-others

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** security.md: a volume "stops growing while a part of the shard's memory is still free for smaller ones".
- **Trigger:** limit 256 MiB. A tenant's volume is full, watched and overwritten, and it opens 74,000 sessions, which is its share. The state goes from 242 to 257 MiB, and a volume of 3% gets `no_space`. An empty one goes on. The sessions alone reach 254 MiB, and stopped nobody.
- **Control:** the same without the sessions.
- **Cause:** the session table keeps its fixed share (`SESSIONS_POOL_DIVISOR` in protocol/src/client_memory.rs), as the journal page of the fix notes. It takes 11 of the 13 MiB that are left.
- **Seen:** 2 of 2, and the control passed.
