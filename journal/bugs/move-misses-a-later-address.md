# move-misses-a-later-address

**Open.** It is what remains after the fix of [move-misses-a-second-address](move-misses-a-second-address.md), which explains it. A review found it by reading, and nobody has shown it on real processes.
