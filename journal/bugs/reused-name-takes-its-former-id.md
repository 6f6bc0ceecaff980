# reused-name-takes-its-former-id

This bug is open. It was found by an independent test of the operator's tools.

**How it shows.** A first member is removed, and added again under its name. Later it loses its disk, and starts while no peer answers. Once the peers are back, it says that it has been
removed and exits, at every start. The cluster serves with one node fewer. Emptying that node's folder once more, while the peers are up, lets it rejoin.

**Cause.** A first member must be able to start alone, so `ask_around` in `node/src/joining.rs` falls back to the first membership, where the name has its former ID. Caching that membership ties
the folder to the ID. The tie is deliberate: it keeps a new member from taking the disk of a removed one for its own.

**What was considered.** Neither was built.

| Way | Assessment |
| --- | --- |
| Cache the later membership, in which the name has its new ID | Unsafe. The folder of a member that really was removed looks the same, and its votes would pass to the new member |
| Mark the ID as a guess, and drop the tie if a peer contradicts it | This should work. The mark must be stored, and must be cleared durably before the node saves a vote or a slot under that ID. It changes how an acceptor's identity is guarded, and so needs the simulator |

**Test.** The fault case of this name is expected to fail.
