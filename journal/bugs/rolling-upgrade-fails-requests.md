# rolling-upgrade-fails-requests

The fault case of this name was written to check a promise, and is not the reproduction of a bug.
It rolls a cluster forward, back and forward again under load. [Rolling upgrades](../rolling-upgrades.md#checks) has its runs.
