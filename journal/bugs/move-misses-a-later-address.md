# move-misses-a-later-address

**Found by** a review of the fix of [move-misses-a-second-address](move-misses-a-second-address.md).

**How it showed.** A seated acceptor was moved, without `--force`, to an address that no machine had. A machine with another seat of its column then gained that address.

**Cause.** Every machine truly denied the address, and the guard took that for proof of a new machine.

**Fix.** The command calls the node's new address. If nothing accepts or refuses the call within 5 s, any machine may yet get the address. The move then needs `--force` if that could put every copy of a write in one place.

**Test.** The case of this name. Its variant `FLOATING=1` is expected to fail.

**Cost.** One more connection. Such a move to a machine that is off, or whose firewall drops the call, needs `--force`.

**What remains, and why no guard can see it.** The address may be on a machine outside the cluster at the move, and pass to a member's machine later. Up to the end of the command, that is exactly a move to a new machine.
An address that forwards only the node's port refuses the call as a new machine does, since nothing listens behind it yet. A guard could refuse these only by refusing every move to a new machine. Operators would then always give `--force`,
and lose the other guards. Nor would that be enough, since any member's address can be handed to another machine with no command at all. `health` says `copies_in_one_place` once the node runs there.
