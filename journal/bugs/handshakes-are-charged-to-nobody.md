# handshakes-are-charged-to-nobody

This bug is open.

**Found by** a reading of the documents.

**How it shows.** Strangers begin TLS handshakes at a batcher. 3,000 of them took 1,233 ms of its event loop. Handshakes get about as much of a round as all other work, so a flood can take half of a busy loop.

**Cause.** Nobody can be charged before the handshake has said who is calling.

**What we tried.** Commit `81420f28` lends each step of a handshake to a thread, while the loop still accepts, reads, writes and closes. In one run of a test build, the loop took 740 ms of 1,371. We had guessed that the signatures were four fifths of the cost.
The rest is system calls and wake-ups, so a flood only has to be faster to keep the loop as busy. We took it back.

A fix must move the listener and the pending sockets to that thread too, and hand the loop only those that have authenticated. A tighter bound on handshakes' time would instead slow the thousands of clients that reconnect after a restart.

One thing was kept. After any change to the grants or the authorities, a node verified each new caller's certificate twice. It now does so once.

**Test.** The fault case of this name is expected to fail.
