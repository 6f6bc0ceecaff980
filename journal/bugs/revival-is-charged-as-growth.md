# revival-is-charged-as-growth

**Found by** an independent test of rollback.

**How it showed.** A tenant filled its volume to the stop, and deleted everything for good. No rollback returned any of 240,599 files, though they would have added 2% to a shard at 93%.

**Cause.** A revival was judged as a create, and a stopped volume grows again only below about 85%. Under a floor, no delete frees anything.

| Option | |
| --- | --- |
| Count the row that a revival frees | A revival takes a few bytes more than its row even with a short name, so it would still be refused |
| Never refuse one | Names of 255 bytes take five times as much as their rows, so a rollback could exhaust a replica |
| Pass the stop while the shard is under its limit | The log does not say how full a shard is, only whom it stops |
| Charge it to a small account (chosen) | It stops when small volumes do, so the bound on memory holds. The guest partitions of a split volume already did this |

**Fix.** From format 7, a revival is charged to the catalogue's account. `Costs::account_in` lets a machine change an account in a new format.

**Tests.** The fault case of this name, and `from_format_7_a_revival_does_not_stop_with_its_volume`.

**Cost.** A rollback can take a shard past its limit and into the grace, which stops other volumes until room is made. Only an administrator can send a revival.
