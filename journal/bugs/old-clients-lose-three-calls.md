# old-clients-lose-three-calls

**Found by** an independent test of the clients. Two Python and two Go tests of 0.2.0 fail against this release.

**Cause, by reading.** Three fixes refuse these calls on purpose, since each could destroy data. The refusals have no effect.

**Open.** No fix has been tried, and the gate has no test of it.
