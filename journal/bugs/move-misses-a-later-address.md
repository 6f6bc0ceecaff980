# move-misses-a-later-address

**Found by** a review of the fix of [move-misses-a-second-address](move-misses-a-second-address.md).

**How it showed.** A seated acceptor was moved, without `--force`, to an address that no machine had. A machine with another seat of its column then gained that address.

**Cause.** The guard tried to find out which machine an address would be. It compared lookups, called each member's port at the address, and asked each machine whether it had it. Every machine truly denied the address, and the guard took that for proof of a new machine.

**A first fix that fell short.** The command called the new address, and wanted `--force` if nothing answered. That missed an address which floats from a machine outside the cluster, and one that forwards a single port. Up to the end of the command, both are exactly a move to a new machine.

**Fix.** No guess can be right, so none is made. A seat or a replica moves only to an address that its own node says is its machine's, or to a name for the address that it has. For another machine the command names `member replace`. That starts the new node first, so the leader judges the machine on which it really runs.

**Test.** The case of this name demands the refusal, and then floats the address under `member replace`. Its old variant `FLOATING=1` could never pass beside its control, since the two were the same until the move had been judged. The control now demands that the replacement is made.

**Cost.** A move to another machine becomes a copy. A node that is down, or behind NAT, needs `--force` for a new address of its own machine.

An address can still be handed to another machine with no command at all. `health` says `copies_in_one_place` once the node runs there.
