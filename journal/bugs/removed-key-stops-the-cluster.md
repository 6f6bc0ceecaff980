# removed-key-stops-the-cluster

**How it showed.** A removed sidecar's key sent each acceptor memberships of 16 million empty columns. An acceptor went from 27 MiB to over 660,
and one client's writes from over 300 a second to about one. A member sidecar's batch of five million empty slices took a proxy to 360 MiB.

**The cause.** The event loop decoded every message of a link, of up to 17 MiB, before the host looked at the sender. Decoded, such a message
takes up to forty times its size. Links have no tenant, so nothing paced them.

**The fix.** The sender is judged first (`protocol/src/wire/trust.rs`).

- Of a link whose ID is no member's, only each frame's log and epoch are decoded, which is all that the host ever used. The link is
  closed if it sends more than 64 KiB in a second or in a frame. Nobody is banned, so a new member that this node has not heard of simply calls
  again, and its pings on the urgent link still show its epoch. Tenants' turns could not do this job, since they pace a sender and do not bound a link's frames.
- Of a sidecar's message, the kind is read first, and then the length of its list, which may be at most 65,536. Anything else is dropped undecoded, with the rest of its frame.
- The bound is not in `Batch` itself, so a log that holds such a batch can still be read.

With the fix, the same attack left an acceptor at 29 MiB, and the client went from 389 to 379 writes a second. The empty slices took the proxy to 41 MiB.
An outsider that calls again and again costs TLS handshakes, as anybody can without a key.

**The tests.** `an_outsiders_large_frame_ends_its_link_and_it_may_call_again_as_a_member`, `an_outsiders_flood_of_small_frames_ends_its_link` and
`a_sidecars_link_delivers_only_a_sidecars_messages` in `transport/tests/endpoint/rights.rs`, and
`a_sidecars_other_messages_and_overlong_lists_are_refused_before_they_are_decoded` in `protocol/src/wire/trust/tests.rs`.

**The cost.** A new member's bulky link to a node that has not heard of it may be closed and dialled again. Its messages were dropped before too.
