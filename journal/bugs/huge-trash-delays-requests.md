# huge-trash-delays-requests

**Open.** It is what remains after the fix of [expired-trash-stalls-a-lane](expired-trash-stalls-a-lane.md), which explains it. A review found it by reading, and nobody has shown it on real processes.
