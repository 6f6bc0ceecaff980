# replacement-cannot-name-its-zone

**Found by** an independent test of the operator's tools.

**How it showed.** `member replace --host OLD --with NEW` refused `--zone`. So the machines of a lost zone could not be replaced in a new one, as the runbook says. Their twins kept the dead zone's name, and the guards judged by that.

**Cause.** `--with` also names an existing member, which has its zone already, so it excluded `--zone` in both uses.

**Fix.** With `--host`, the twins take the zone of `--zone`. It is refused if the new machine has nodes in another zone.

**Test.** The fault case of this name.
