# undelete-races-with-a-twin

**Open.** It is what remains after the fix of [mkdir-parents-locks-the-volume](mkdir-parents-locks-the-volume.md), which explains it. A review found it by reading, and nobody has shown it on real processes.
