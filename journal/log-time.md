# Log time, and three ways in which a lease could have been shortened

A holder counts its lease from when it sent the request, so log time between the lease's slot and any
later slot must never exceed the real time since that request. We began with this rule: stamp each
slot with its ballot and the leader's monotonic clock, and advance only between stamps of the highest
ballot seen. Working through failovers by hand, before any code, broke it three times.

1. **A batch that joins a slot after its stamp.** If a proxy keeps adding batches while it waits for
   its slot, and the grant is delayed, a request is stamped before it was sent. So a grant carries
   only batches that were at the proxy before the ask.
2. **A stale leader's late vote between two newer stamps.** Ballot 2 stamps slot 1 at time 0 and slot
   3 at time 11. Its slot 2 is lost, and ballot 3 recovers there a lease that the deposed ballot 1
   stamped at time 10. The lease is then 11 old after 1 has passed. So a lower ballot's stamp freezes
   the clock.
3. **What may thaw it.** "Any higher ballot" fails in the same way one level up. The clock thaws only
   at a stamp with no reading, which a leader puts on the no-ops of its recovery, and a leader gives
   out readings only when all of those are chosen. Every reading after a thaw is then later than the
   choosing of every slot before it.

The price is one round trip at each change of ballot, during which no new slot is given out, and a
clock that stands still through a failover. That lengthens leases by the length of the failover.

File times are a different thing: people expect a date. They come from the leader's wall clock in the
same stamp, may jump, and decide nothing.
