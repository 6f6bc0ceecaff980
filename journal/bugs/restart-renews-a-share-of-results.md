# restart-renews-a-share-of-results

**Open.** It is what remains after the fix of [restart-lets-sessions-stop-others](restart-lets-sessions-stop-others.md), which explains it. A review found it by reading, and nobody has shown it on real processes.
