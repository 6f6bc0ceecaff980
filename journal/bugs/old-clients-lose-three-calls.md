# old-clients-lose-three-calls

**Found by** an independent test of the clients. Two Python and two Go tests of 0.2.0 fail against this release.

**Cause, by reading.** Three fixes refuse these calls on purpose, since each could destroy data. The refusals have no effect.

**Closed by an upgrade step,** which the changelog gives. Serving those calls again would bring back the three losses. The gateway no longer words a refusal for those clients.
