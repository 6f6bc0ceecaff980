# waiting-txn-starves

It was found by an independent test of the namespace.

**How it shows.** A `txn` that must wait for a lock is sent back as busy if it acquires several leases, or sets the attributes of an entry that was written meanwhile. Beside a light load, that happens on every attempt.

**Cause.** Its steps take their versions and tokens from the positions of its command. Whatever takes effect while it waits has a later position, and versions and tokens must rise.

**What was tried or considered.**

| Way | Outcome |
| --- | --- |
| Give one overtaken step the commit point as its version | Written, and withdrawn before it ran. It helps only one step and no leases. The model and `gridlog history check` rely on the steps having consecutive numbers, as the manual says |
| Let a blocked transaction hold up later plain writes | Not enough. Earlier commands in the queue also take effect after its position |
| Let the first vote of a participant that has waited own as many positions as the command | Not built. The latest such block follows every participant's locks, keeps the numbers consecutive, and takes no further trip. It needs a new kind of record, a queued write must become a transaction, and the simulator's oracles must take the numbers from the answer |

**Fix.** The third way, made simpler. From format 5, every vote on a command that is wider than one position leaves that many positions free before itself, and 129 at most. A queued write already casts an empty vote.
So the positions just before the commit point belong to the command, and are above everything that took effect earlier. No new kind of record is needed, and nothing is sent back.

**Test.** The fault case of this name, and the two tests of overtaken transactions in the namespace's `txn.rs`, which had demanded `busy` and now demand the numbers.

**Cost.** A `txn` of n steps with v votes uses v times 2n + 1 more positions.
