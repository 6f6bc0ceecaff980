# many-volumes-pass-the-memory-bound

**Found by** an independent test under stress.

**How it showed.** With 120,000 small volumes and a limit of 256 MiB, the peak was 422 MiB against a bound of 384.

**Cause.** A partition's own memory was counted only while it had no contents.

**Fix.** `Partition::overhead_bytes` counts it, and charges it to the largest account there. The peak is now 325 MiB.

**Test.** The fault case of this name, and `a_partition_with_little_in_it_is_counted_and_charged_to_its_account`.

**Cost.** A shard with many volumes is full sooner, also right after an upgrade. The weights by which volumes are moved still leave this memory out.
