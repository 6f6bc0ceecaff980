# collection-stops-other-volumes

**Found by** an independent test of the fix of [dead-files-overfill-a-shard](dead-files-overfill-a-shard.md), which caused it.

**How it showed.** A volume with two thirds of the limit turned collection on, and a volume of 3% got `no_space`. An upgrade did the same.

**Cause.** `Usage::reserve` counts a reservation up to the whole limit, which lets only volumes of under 4 MiB grow.

**Open.** We kept the first fix, since an overfull shard is worse. A cap at 16/17 of the limit would stop no volume of under 94%, and so would reserve nothing. One at 255/256 would stop only volumes of over a sixteenth, and is still to be tested. The fault case of this name shows it.
