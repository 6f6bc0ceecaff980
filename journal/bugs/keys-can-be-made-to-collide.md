# keys-can-be-made-to-collide

**How it showed.** By reading: the key-value store hashed with a fixed seed. A client could work out keys that share a cell, and make every lookup among them scan all the others.

**The cause.** The seed was fixed because a checkpoint was written in the order of the cells.

**The fix.** Each table draws its own seed, and a checkpoint is written in the order of the keys. Digests and sizes never depended on the order, so replicas still agree, byte for byte.

**The test.** `keys_that_collide_in_one_table_do_not_in_another_and_both_list_them_alike` in `kv/src/table.rs`.

**The cost.** A checkpoint sorts the partition's keys, with 8 bytes of memory for each. That was not measured. Earlier checkpoints load as before.
