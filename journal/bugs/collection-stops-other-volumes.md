# collection-stops-other-volumes

**Found by** an independent test of the fixes. The fix of [dead-files-overfill-a-shard](dead-files-overfill-a-shard.md) caused it.

**How it showed.** A volume with two thirds of the limit turned collection on, and a volume of 3% got `no_space`. An upgrade did the same.

**Cause.** A reservation counted up to the whole limit, which left only volumes of under 4 MiB to grow.

**Fix.** It leaves 1/256 of the limit, so it stops only volumes of over a sixteenth. Leaving a seventeenth would stop none under 94%, and so would reserve nothing.

**Test.** The fault case of this name, and `a_reservation_beyond_the_limit_stops_its_account_and_no_small_one`, whose small volume now has 5%.

**Cost.** Several small volumes can together take room that was reserved.
