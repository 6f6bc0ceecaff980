# A Go lease's context outlived the lease

**How it showed.** An independent test of the Go and Python clients silenced a connection that had 1.5 MB to send. The lease ran out, another client
took it, and its context lived for 3 s more.

**Cause.** Only the renewing goroutine ended the context, and it was waiting for a lock.

**Fix.** A timer ends the context, and each renewal moves it on. Python's `lost` had the same dependence on its thread, and is now an event that also
looks at the clock.

**Test.** `TestALeasesContextEndsWhileItsRenewalIsHeldUp` and `test_a_lease_is_lost_while_its_renewal_is_held_up`.

**Cost.** A timer for each Go lease.
