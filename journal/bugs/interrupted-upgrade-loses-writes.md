# interrupted-upgrade-loses-writes

The fault case of this name was written to check a promise, and is not the reproduction of a bug.
It cuts an upgrade short at each step. [Rolling upgrades](../rolling-upgrades.md#checks) has its runs.
Its variant `STEP=lead` is the test of [old-leader-holds-up-an-upgrade](old-leader-holds-up-an-upgrade.md).
