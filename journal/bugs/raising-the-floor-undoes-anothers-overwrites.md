# raising-the-floor-undoes-anothers-overwrites

**Found by** an independent test of the fix of `collect on`.

**How it showed.** `collect on --floor 72h` and `collect on --overwrites` ran at once. Both succeeded, and in over a third of the rounds overwrites were off.

**Cause.** The command read the overwrites and sent them back, since no request could leave them as they were.

**Fix.** From format 7 it sends `Collection::KeepingOverwrites`, which the state machine resolves. If format 6 refuses that, it sends what it has read.
A first try chose by the format that the client had heard of. With an upgraded cluster's old `cluster.toml`, a new process sometimes had not heard yet.

**Tests.** `a_floor_can_be_changed_without_naming_the_overwrites`, and the fault case `upgrade-leaves-old-rules-in-clients`.
