# healer-overtakes-a-replacement

**Found by** an independent test of the operator's commands.

**How it showed.** A dead machine had only a replica. While `member replace --host` waited for the new machine, the healer rebuilt that replica on a spare and removed it.
The command failed with "no node is on" the host, and the shard kept four replicas.

**Cause.** The command assumed that the old nodes were still members, and had no successor but their twins.

**Fix.** Once the twin has saved the shard, the command removes the healer's successor, whether or not the old replica is still there. The healer is not held back, since the new machine may never come.
If the shard has lost another replica meanwhile, nothing shows which one a spare stands in for, so the spare stays.

**Test.** The fault case of this name.
