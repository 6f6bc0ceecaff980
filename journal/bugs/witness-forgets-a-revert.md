# witness-forgets-a-revert

This bug is narrowed, and still open.

**Found by** a reading of [the limits of the fault model](../limits-of-the-fault-model.md). The proof for a reverted machine needs every witness to die, but the condition also excused one that had merely restarted.

**Cause.** The pulses that a server had seen were only in its memory.

**Fix, in part.** A server writes them to the file `pulses` once a second, and its next process opens every connection with their echoes.

- We had rejected this for its writes on the path of every vote. But an old copy only echoes less, and can raise no false alarm. So nothing waits for the write, and it is not synced.
- The file names the node that saw them. A peer has another count for each node, so a folder that had passed to a new ID would otherwise make sound acceptors set their votes aside.
- The writer has a thread of its own. The one that caches the membership is waited for when a node stops, and a hung disk would then have held up nodes that need none.

**Tests.** `a_peer_that_has_restarted_tells_a_reverted_process_and_no_other`, the simulator's `simulate_revert_beside_restarts`, and the case `restarted-witness-forgets-a-revert`.
Every simulated restart now loads saved pulses, and a false alarm fails its seed. The planted bug is `saved-pulses-are-not-echoed`.

**Cost.** One thread for each node, and one write a second to the page cache, of at most about 100 bytes for each peer.

**What remains.** A witness forgets its last second when it is killed, and what the kernel had not written when it loses power. It also keeps only eight processes of each peer,
which `a_reverted_process_finds_out_however_often_its_node_has_restarted_since` shows. Closing the first takes a sync before each message, and the second a list without bound.
