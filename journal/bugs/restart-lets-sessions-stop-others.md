# restart-lets-sessions-stop-others

**Found by** an independent test of the fix of [sessions-of-a-full-volume-stop-others](sessions-of-a-full-volume-stop-others.md).

**How it showed.** A full volume's tenant had 74,000 sessions, and a small volume still grew. After a restart it got `no_space`.

**Cause.** The `Baseline` is only in the process, and the first measurement takes all open sessions for it.

**Open.** The fault case of this name shows it.
