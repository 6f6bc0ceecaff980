# new-shard-uses-up-spares

**Found by** an independent test of healing.

**How it showed.** The machines of a new shard were started 20 s apart. The healer replaced the second, and `shard add` failed.

**Cause.** The healer took an empty shard for one that stops the trimming.

**Fix.** Only a shard in use is urgent. A replica that was added and has never answered is replaced only if its shard is. A leader node that starts
later does not know that it is new, and waits the usual time.

**Test.** `replicas_that_an_operator_has_yet_to_start_get_no_successor`.
