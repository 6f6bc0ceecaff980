# drain-misses-a-second-name

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** `member drain --host` succeeded, and left a replica that had the machine's second name.

**Cause.** It compared the names without their aliases.

**Fix.** It and `member replace --host` use `Membership::machine_key`.

**Test.** The fault case of this name.
