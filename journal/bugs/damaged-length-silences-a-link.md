# damaged-length-silences-a-link

**Found by** an independent test of the write and read paths.

**How it showed.** One bit flipped in the length of a frame from the only proxy leader to the leader, without TLS. No write was served in 21 s.

**Cause.** A frame is checked only once all its bytes have come, and a quiet link needs hours for 4 MiB.

| Option | Verdict |
| --- | --- |
| A checksum in the header | The usual answer. But a caller sends frames before it knows the callee's release, and links from 0.2.0 would stay exposed |
| A time limit or a least rate for a frame | A large frame on a thin link looks the same, and would never arrive |
| Closing a link when a read within a frame begins with a sound frame | A tenant could store such bytes, and so close links at will |
| **That as a sign only, and then a search for the part of the payload that matches the header's checksum** | Chosen. It needs no timer and changes nothing on the wire |

**Fix.** `transport/src/frame/length_check.rs`. The damage is found at the next frame, and the link is opened afresh. The case then served a write at its first try.
If the checksum or the payload is damaged too, eight signs that are each shorter than any full TCP segment close the link.

**Tests.** `a_damaged_length_is_found_at_the_next_frame` flips each bit at four sizes. Two more tests in `wire.rs` have wider damage, and a payload that is made of frames.

**Limits and cost.** After wider damage, a link that carries only long pieces waits for the claimed length, which is at most 17 MiB.
Each sign searches up to 256 KiB, and no byte is searched twice. A node does not search its clients' frames, since a client leaves a silent connection by itself.
