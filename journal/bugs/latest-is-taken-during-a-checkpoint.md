# latest-is-taken-during-a-checkpoint

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** `init --restore --at latest` succeeded beside a healthy cluster, while a gap held its archiver still for 5 s.

**Cause.** That is longer than the 3 s for which the command watched the store.

**Fix.** That of [latest-misses-a-live-site](latest-misses-a-live-site.md), which does not depend on the archiver.

**Test.** The same.
