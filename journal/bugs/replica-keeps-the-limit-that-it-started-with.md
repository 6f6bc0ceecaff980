# replica-keeps-the-limit-that-it-started-with

**Found by** an independent test of the operator's tools.

**How it showed.** With the default memory limit, a replica that replaced another on its own machine kept the limit for two replicas. A shard that had been 34% full was then 136% full, and creates gave `no_space`.

**Cause.** `Share::of` is used once, at a node's start. Only a blank node follows the membership.

**Open.** No fix has been tried. The next step is to follow the membership in replicas too, and refuse a change after which a shard would not fit.

**Test.** The fault case of this name is expected to fail.
