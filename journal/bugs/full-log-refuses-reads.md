# full-log-refuses-reads

**Found by** an independent test under heavy load.

**How it showed.** While the log was full, a tenant's waiting writes took all its 8,192 calls at a gateway. Of its other clients' reads, 2 to 6% took over 2 s, and some failed.

**Cause.** By the code, the gateway sheds impatient calls only for shards that `Outages` takes for dead. Any read's result clears that, so a full log never counts.

**Open.** No fix has been tried. The next step is to track the log as a resource of its own, which only a write's result clears.

**Test.** The fault case of this name is expected to fail.
