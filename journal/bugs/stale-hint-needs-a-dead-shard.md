# stale-hint-needs-a-dead-shard

**Found by** an independent test of the fix of [short-deadlines-never-finish](short-deadlines-never-finish.md), which caused it.

**How it showed.** A leased file passed through a volume whose shard then stopped. Every renewal of its holder timed out, though the file was on a live shard.

**Cause.** The client kept the path at which it had last found the file, and sent each later write there.

**Fix.** That hint lasts only until the write that found the path has its answer, and the next write uses it once. Searching the hinted volume first would have cost the trip that a short deadline lacks.

**Test.** The fault case of this name.
