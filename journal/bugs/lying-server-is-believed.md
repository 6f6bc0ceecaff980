# lying-server-is-believed

This bug is open, and no fix has been tried.

**Found by** a reading of [the limits of the fault model](../limits-of-the-fault-model.md). The fourth condition asks that servers follow the protocol, and only its part on removed keys has a proof.

**Cause.** Paxos trusts its members. A replica applies whatever a proxy leader says was chosen.

**What a fix would take.** A Byzantine protocol: four acceptors in a column to survive one liar, votes that a replica can verify, and clients that compare several replicas' answers. That is another system.

**Test.** `a_replica_takes_no_value_that_was_not_chosen`, which is expected to fail.
