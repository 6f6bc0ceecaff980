# Half a transaction in an uneven backup

The README used to list this among its findings: a backup that is taken with `--from-replicas --uneven` can hold one half of a
rename between shards. It breaks no promise, and no fix is possible.

## No promise is broken

D40 and D56 promise that a backup is of one slot. Every backup that is taken without `--uneven` is, or the command fails. The flag
is the operator's request for something else, after more disks were lost than any promise allows (X17). The backup and its restore
both say `UNEVEN`, and name each shard that ends early.

## No fix is possible

Say that the acceptors are lost, shard A is saved up to slot 100, and shard B up to slot 200. A replica is sent only its own shard's part
of each slot, so A's commands from 101 to 200 exist nowhere. At slot 150 a rename moved a file from A to B, and B's later writes built on it.
There are three things that a backup can hold.

1. **Both shards at slot 100.** That is a state that the cluster was in, and it lacks B's acknowledged writes. This is
   `--allow-dropped`. It is not even possible if B has a checkpoint from after slot 100, and no journal from before.
2. **Each shard as far as it goes.** This is `--uneven`.
3. **The same, with A's half of the rename made up.** The rename may depend on commands that A has lost: the file may have been created
   at slot 120, or another may have had its name at slot 100. Deleting that one would destroy a file which was never renamed to B. So the result is
   no state that the cluster was in either, and it can lose more than the second.

No choice both keeps every write that survives and is a state that the cluster was in. So the command makes none by itself. It
fails, and names the flags.
