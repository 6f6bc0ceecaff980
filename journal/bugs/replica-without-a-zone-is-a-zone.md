# replica-without-a-zone-is-a-zone

**Found by** an independent test of healing.

**How it showed.** A replica was added without `--zone` on the host of another. The log was trimmed on those two, and the shard was lost with that
host.

**Cause.** Trimming counted the empty label as a zone of its own.

**Fix.** A node is in the zone of its host, and a host without one is in every zone. See [fault sets](../fault-sets.md). A new node also takes the
label of its host.

**Test.** `a_copy_without_a_zone_is_not_in_a_second_zone`.

**Cost.** A replica on a host without a zone never counts as the copy in a second zone. `health` shows `zone_unclear` until the host has one.
