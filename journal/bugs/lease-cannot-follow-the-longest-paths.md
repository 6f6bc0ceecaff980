# lease-cannot-follow-the-longest-paths

**Open.** It is what remains after the fix of [lease-is-lost-below-a-long-path](lease-is-lost-below-a-long-path.md), which explains it. A review found it by reading, and nobody has shown it on real processes.
