# health-misses-the-rule-of-two-zones

**Found by** an independent test of healing.

**How it showed.** `health` withdrew its warning once a shard had two replicas that saved, though both were in one zone and the log was not trimmed.

**Cause.** It compared a count, where trimming also looked at zones.

**Fix.** It asks the shard's `CopyRule`, and names the zone or host outside which a copy is needed.

**Test.** `two_saving_replicas_in_one_zone_are_said_not_to_trim_the_log`.
