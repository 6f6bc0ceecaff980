# collect-forget-forgets-nothing

`collect_forget` succeeded and forgot nothing if a part of its page had gone. [One page](overlapping-receipt-forgets-nothing.md) says how that was found and first fixed, and [another](foreign-receipt-forgets-rows.md) why that fix was undone.

A receipt has one hash of its whole page, so the rest of a page cannot be checked. Nothing is lost or leaked: the rest is listed again.

| Also considered | Why not |
| --- | --- |
| An error while rows of the range are left | The manual of 0.2.0 lets several collectors run at once, and they expect none |
| The queue keeps the hash of each forgotten page, and goes on from it | It serves only a page whose start has gone, and adds stored state |
| A new operation with a new answer | Format 5 would refuse it, and store that refusal under a caller's own identity. A new client would have to know the format first |

**Fix.** In format 6 it answers whether it forgot the page. A new client asks for that with a mark in an option that format 5 ignores, so clients of 0.3.0 still get the answer that they can read.
In a transaction the page's partition states in its vote that the page is whole. Another collector could take a part of it before the commit point, so every forget now locks its queue.

**Tests.** The fault case of this name, and `a_forget_says_whether_it_forgot_its_page_from_format_6_on`.

## Old clients

Rust clients and gateways of 0.3.0, and every client while the log had format 5, still got a bare success. Release 0.5.0 serves neither: it refuses those programs when they connect, and raises format 5 before it serves.
`a_node_does_not_join_a_running_cluster_of_format_4_or_5` and the handshake's tests show that. Go and Python clients of 0.3.0 are sent the field, and must be upgraded to read it.
