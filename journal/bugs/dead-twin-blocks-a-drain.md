# dead-twin-blocks-a-drain

**Found by** an independent test of the fixes of healing.

**How it showed.** After `member replace` with a machine that never started, `member drain --host` waited for the dead twins, and passed over running spares.

**Cause.** `successor_of` takes any twin, running or not.

**Fix.** A drain passes over a twin that has no seat and stays silent for 3 s, and likewise a dead successor of the healer's or of an earlier drain. It removes that node in the same change as the
one that it was to replace. So the guard does not count it as redundancy, and a drain that is cut short leaves no twin without its original. `member replace --host` still waits for its twins.

**Test.** The fault case of this name.
