# Fuzzing

`fuzz/` has a libFuzzer target for each decoder of network or disk bytes, and `fuzz/run.sh` runs them
on stable Rust, with overflow checks and no sanitizer. TLS, HTTP and gRPC are decoded by their
libraries and have no target, nor does the command line's own input. The gateway's handlers need a
cluster behind them, so they get [random requests in a test](gateway.md#random-requests-and-a-judged-history) instead.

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

**One timeout was the target's own doing.** A forged message had the leader fill the log without end,
and the target used 2 KiB segments. Each segment's head lists all the older ones, so heads outgrew
their segments and every vote began another. Real segments are 1 to 32 MiB. The target now uses 64 KiB,
and the same input takes 0.4 s.
