# dead-twin-blocks-a-drain

**Found by** an independent test of the fixes of healing.

**How it showed.** After `member replace` with a machine that never started, `member drain --host` waited for the dead twins, and passed over running spares.

**Cause.** `successor_of` takes any twin, running or not.

**Open.** The fault case of this name shows it.
