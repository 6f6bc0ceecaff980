# upgrade-forgets-spares-and-sidecars

The fault case of this name was written to check a promise, and is not the reproduction of a bug.
It makes [a rolling upgrade](../rolling-upgrades.md) of a cluster with spares, a sidecar and healing.
