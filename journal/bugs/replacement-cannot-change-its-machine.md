# replacement-cannot-change-its-machine

**Found by** an independent test of the operator's tools.

**How it showed.** `member replace --host` was given a machine that never started, and then a sound one. It put nothing on the second, and waited for the first. Once the first twins had been removed and revoked, it always failed.

**Cause.** A twin was known by a fixed name, and its host was never compared with `--with`.

**Fix.** The command moves a twin that is on another machine, if that twin is down and has no seat. Otherwise it says to carry on with that machine. A new twin never gets the name of a removed one.

**Test.** The fault case of this name.

**Cost.** None.
