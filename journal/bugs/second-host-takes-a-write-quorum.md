# second-host-takes-a-write-quorum

**Found by** an independent test that began from reading the code.

**How it showed.** After one forced change had put a write quorum on one host, another put a write quorum on a second host without `--force`.

**Cause.** The guard asked only whether any host had had any write quorum.

**Fix.** It counts, for each column and shard, the hosts and the zones that hold all its copies, and refuses a rise. Comparing names instead would
have asked for `--force` to replace either machine of a cluster on two.

**Test.** `one_host_with_a_write_quorum_does_not_excuse_a_second`.
