# old-gateway-drops-lease-tokens

**Who found it.** An independent test of the clients.

**How it showed.** After `upgrade finish`, a new client's recursive delete of its own leased file gave `lease_held` through a gateway of 0.2.0, also with `break_leases`. A forced stop of a collection gave `not_empty`.

**Cause.** That gateway skips the new fields, and the manual said that gateways could be upgraded at any time.

**Fix.** The manual and the changelog now upgrade gateways before `finish`. Each of these fields only permits more, so losing one gives a refusal and never an effect.
The clients do not pass over such a gateway for these requests, since in format 4 it serves them rightly, and it does not say which format its cluster has.

**Test.** None, since only the advice has changed.
