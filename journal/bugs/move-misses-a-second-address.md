# move-misses-a-second-address

**Found by** an independent test of the fix for [move-misses-a-second-name](move-misses-a-second-name.md).

**How it showed.** `member move` gave a seated acceptor a second IP address of a machine that had another seat. That put a write quorum on one machine, without `--force`.

**Cause.** The command compared only what the two names resolve to. The leader learns of an alias from a node that runs under it, which is after the change.

**Fix.** Nothing runs at the new address yet, but the machines that the cluster already has can be asked. For one server of each, the command finds out:

1. Whether its host resolves to the same address.
2. Whether that server answers at its own port of the new host. That finds a public address that is translated to the machine.
3. From format 5, whether its machine has the address, by the new order `Admin::HasAddress`.

Any yes joins the two hosts in the guard. If the new name cannot be looked up, or a machine does not answer, the two may be one. The move then needs `--force` only if that
would put every copy of a write in one place. The check now runs for every change of host, since a name that only a batcher uses is in the membership without its alias.

As with the leader's aliases, a cluster whose machines all say yes is a rehearsal on one machine, and keeps its hosts apart.

**Not built.** A new host could always need `--force`, but operators would then give that for every move, and lose the other guards.

**Test.** The fault case of this name, with machines in network namespaces: a second address, a translated one, and a name that does not resolve.

**Cost.** Up to two short connections for each machine, in a move to another host.

**Limits.** An address that the machine gains after the move, or that forwards only the moved node's port, is found once the node has started there. `health` then says `copies_in_one_place`.
