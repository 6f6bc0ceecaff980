# sidecar-frame-stops-a-node

**How it showed.** An independent review sent each node of a role one frame of 12 MB with a member sidecar's key, and revoked the key a second later.

| In the frame | Before | After |
| --- | --- | --- |
| Half a million batches of one record | No write succeeded in the 20 s that the case waits | Writes go on |
| Pings | A proxy leader took 267 MiB | 43 MiB |
| Requests for a watermark | An acceptor took 320 MiB | 45 MiB |
| One batch whose commands all name other unbatchers | A replica took 532 MiB | 54 MiB, at a proxy leader |
| One read whose queries do | A replica took 635 MiB | 74 MiB |

**The cause.** Each message of a sidecar was bounded, but not their number. A node serves a whole frame before it does anything else, such as closing a revoked
key's links, and keeps all its answers until then. A proxy leader compares each batch with all that it holds, to find repeats, and limited those only in bytes. So the time
grew with the square of their number. A replica builds one message for each unbatcher that it answers. Batchers keep their clients from inventing unbatchers, and nothing kept a sidecar from it.

**The fix.** Each part drops only what an honest sidecar never sends, or sends again.

- A sidecar's message is refused if it begins more than 16 KiB into its frame (`transport/src/endpoint/reading.rs`). That is where every node ends a frame, so it needs no new limit.
- A proxy leader takes no batch from a sidecar while it holds 8,192 batches. The limit in bytes could not serve, since it lets in three million.
- A sidecar's batch is dropped, and its read is returned, if it names an unbatcher whose ID has not been given out. An honest sidecar does that only while it is in a later epoch than the receiver.

A member sidecar can still slow or stop the service with a flood that goes on, as [the documents say](../../docs/security.md#sidecars).

**The tests.** The case `sidecar-frame-stops-a-node` of the fault suite, whose five variants all failed without the fix.
`a_sidecars_batches_wait_at_a_proxy_in_bounded_numbers` in `protocol/tests/scripts/node_keys.rs` and `a_batch_that_names_an_unbatcher_passes_only_once_that_has_been_a_member`
show the last two parts. `a_sidecars_frames_are_never_fuller_than_a_node_accepts` shows that the first refuses nothing honest.

**The cost.** A replica's event loop decodes the head of each query from a sidecar once more, which was not measured. While over 8,192 batches wait at a proxy leader, those of sidecars wait for their resend.

**A race in the cases.** `sidecar-sends-empty-slices` sometimes failed its set-up because the node hung up during its send. The frame was not too large. A node keeps only
the latest link from each ID, so the real sidecar called again and replaced the thief's. Passing over that error let the case pass without having tested anything.
The four cases that speak in a sidecar's name now freeze the real one meanwhile, and suppress no error. This one also demands that its link stayed open,
and adds the largest batch that fits in a frame and the largest that a node decodes.
