# Nothing bounded the sum of sidecars' unfinished frames

**How it showed.** An attack on the memory bounds spoke in the names of many member sidecars. Sixteen sent a frame of 16 MiB each, but for its last byte, and took an acceptor to 291 MiB
of a stated 128. Two hundred that sent batches of 250 KB, as an import makes, took a proxy leader to 137 MiB.

**Cause.** A link may hold one unfinished frame of up to 17 MiB. Clients' frames count against a shared budget, and so do links' outgoing messages, but links' incoming frames did not.
The outgoing budget also missed up to 256 KiB for each link whose socket was full, since those bytes had moved to TLS's buffer. Such a link passed for nearly empty, and took more.

**Fix.** Sidecars' unfinished frames share 24 MiB. Beyond that the link with the largest is closed, and its sidecar calls and sends again. To stop reading instead would let
one sidecar that never finishes its frames hold up the others. Servers' links are never closed for this. A stalled link's TLS buffer counts against the outgoing budget, and the link keeps no empty buffer.

The acceptor now takes 51 MiB, and the proxy leader 100 MiB beside 240 such senders. [Another attack needed one more fix](deaf-sidecars-overrun-a-replica.md).

**Tests.** `the_unfinished_frames_of_all_sidecars_are_bounded_and_the_largest_gives_way`, `what_waits_in_a_stalled_links_tls_buffer_counts_against_the_budget_of_all_links`, and the case of this name.

**Cost.** If about a hundred sidecars are each in the middle of a largest batch at one node, some lose their link and send again. A node adds up its links whenever a sidecar begins a frame of over 16 KiB, which was not measured.
