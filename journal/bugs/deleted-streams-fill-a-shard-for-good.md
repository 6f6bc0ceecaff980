# deleted-streams-fill-a-shard-for-good

**Found by** an independent test of streams.

**How it showed.** Under a limit of 8 MiB, after 41,500 streams had been made and deleted, the empty cluster took no more appends.

**Cause.** Each deleted stream kept its name, its fields and its partition, and nothing could free them.

**Fix.** There are three parts. The last two begin with format 5.

- A partition that has only tombstones is [dormant](../one-count-of-memory.md), and is kept as its checkpoint.
- A long name's tombstone is kept under a hash. The case's 60,000 names of 255 bytes now take under 5 MiB.
- `gridlog stream forget` replaces a volume's tombstones by one floor in each partition, from which its new streams start. No position is given out twice.

Forgetting is not automatic. It makes new streams start above 0, which breaks a program that expects an end of 0 or follows from 0, so the volume's owner must choose it.

**Test.** The fault case of this name, `tests/tombstones.rs`, and `full-shard-fails-its-upgrade` with `STREAMS=1`.

**Cost.** A request for an unknown name takes up to three more lookups. A volume's floors stay, and take about 5 MB if it has used every partition.
