# lease-cannot-follow-the-longest-paths

**Open.** It is what remains after the fix of [lease-is-lost-below-a-long-path](lease-is-lost-below-a-long-path.md), which explains it. A review found it by reading. The fault case of this name shows it, and is expected to fail.
