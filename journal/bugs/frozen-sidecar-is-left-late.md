# frozen-sidecar-is-left-late

**Found by** a reading of the manual.

**How it showed.** Within 20 s of an earlier pause, a client takes up to 1.2 s to leave a frozen sidecar, where about 100 ms is promised.

**Cause.** A client that has seen a sidecar pause waits for three such pauses. [That keeps stalling hosts from sending all their clients to the batchers](../staying-with-a-sidecar.md).

**Open.** No fix has been tried. The next step is to shorten that wait once [dead-sidecars-swamp-the-batchers](dead-sidecars-swamp-the-batchers.md) is fixed.

**Test.** The fault case of this name is expected to fail.
