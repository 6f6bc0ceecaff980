# large-records-overrun-the-memory-limit

**Found by** a trial of large records, while entries were being given data and extended attributes.

**How it showed.** Sixteen tenants renamed files with 8 KiB each into a nearly full shard. Its replica took 437 MiB, where 384 are stated.

**Cause.** Votes carried whole records, and a burst of them was copied about seven times on its way through batches and links.

**Fix.** A vote that states over 1 KiB of details counts them as growth, which the log paces. A rename's first votes leave out a file's large details.
[Records](../records.md#where-large-values-live) has the figures. The same fault in a `txn` is [txn-votes-carry-whole-records](txn-votes-carry-whole-records.md).

**Test.** The fault case of this name, with `RENAMES=1`.
