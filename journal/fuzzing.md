# Fuzzing

`fuzz/` has a libFuzzer target for each decoder of network or disk bytes, and `crates/testing/fuzz/run.sh` runs them
on stable Rust, with overflow checks and no sanitizer. TLS, HTTP and gRPC are decoded by their
libraries and have no target, nor does the command line's own input.

The targets began as a separate workspace that no check built. They are now plain functions in the main
one, and `cargo test` runs each over its seeds and 200 mutations, in under a second for all. A separate
build would have compiled the dependencies twice, and told nobody of a break until CI ran. Only the
libFuzzer binary needs a C++ compiler, and it is behind a feature.

Decoding alone would find little, since one library does nearly all of it. So where it can, a target
goes on to *use* what it decoded: requests and messages go into a running node with a real vote log
and executor. Random bytes never pass a checksum, so the disk targets damage a genuine disk, and most
of the time put the checksum right afterwards.

Each ran for 30 s on one core of a very busy machine. That is a smoke test, above all for the slow ones.

| Target | What it feeds | Executions |
| --- | --- | ---: |
| `handshake` | Greetings, replies and frames | 505,536 |
| `requests` | A client's frame, through the log into the namespace | 21,549 |
| `messages` | A node's frame, into a host with every role | 14,941 |
| `responses` | A node's frames, into a client | 243,456 |
| `commands` | Both state machines, by every route | 192,901 |
| `images` | Images, common state and memberships | 492,199 |
| `vote_log` | A damaged vote log | 19,960 |
| `checkpoint` | Damaged images, common state and journal | 44,643 |
| `manifest` | A backup's manifest | 953,569 |
| `config` | A configuration | 109,611 |
| `workload` | A workload | 132,285 |

## What they found

**A replica could spin** (`messages`, after 4,500 executions). One that is far behind surveys the
acceptors without the usual pause. If none had the slot, it surveyed again at once, for ever, and with
an acceptor in the same process it never returned to its event loop. It takes a forged message or a
lost slot, but a node in that state should still be able to say so. It now pauses after a survey that
got nowhere.

**A placement with no shards divided by zero** (`checkpoint`, after 5,200). Memberships from the
network were checked, but the copy in the common state was not. Such a placement no longer decodes.

**Stored results that were out of order made a replay panic** (`checkpoint`, in a later run of 60 s).
It takes damage that keeps its checksum. Such an image is now refused when it is decoded.

**One timeout was the target's own doing.** A forged message had the leader fill the log without end,
and the target used 2 KiB segments. Each segment's head lists all the older ones, so heads outgrew
their segments and every vote began another. Real segments are 1 to 32 MiB. The target now uses 64 KiB,
and the same input takes 0.4 s.

## The gateway's handlers

The `gateway` target joins the real handlers, a client session and a node in one thread, with no sockets.
An input is a list of protobuf requests. Every outcome must be the reference model's, a tenant must be
refused outside its volumes, a repeated write must get its first answer, and the final trees must be
equal. Damaged frames and headers are left to [a test with real processes](gateway.md#random-requests-and-a-judged-history).

With libFuzzer's own mutations it ran 4,200 inputs a second, which looked good and was not: a changed
length makes the whole message undecodable. A mutator that edits one field and rewrites the lengths runs
270 a second, and took coverage from 16,901 edges to 17,795. In 100 s of the first and four processes of
150 s of the second, it found no fault. Its seeds alone catch three planted ones: swapped fields, a missing
authorization check and an ignored identity.
