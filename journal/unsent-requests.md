# Requests that never left the client

**The problem.** Given a path that is not UTF-8, the Go client retried for 10 s and then said that the
write may have happened. Its rule was that any gRPC error without the gateway's own verdict is a lost
answer. That is safe, but it is also wrong for everything that fails before sending. Tests written for
the rest of that kind showed the same answer for a context that was already cancelled and for a refused
connection. Python had the refused connection too, raised `UnicodeEncodeError` where it promises one of
its own errors, and crashed the interpreter in the test that closes the client between two attempts.

**How it was missed.** The tests checked only the dangerous direction, that a write in doubt is never
called definite. Nothing checked that a write that was never sent is not called doubtful.

| How to tell, in Go | Verdict |
| --- | --- |
| By status code | `Internal`, `Canceled` and `Unavailable` all occur both before and after sending |
| Encode the request first | Covers bad strings and sizes, and uses up no sequence number. It misses the other causes |
| Whether gRPC reports a peer | Set once headers are out, so it misses gRPC's own limit on size |
| A stats handler that sees the request handed to a connection | Covers every cause |

The client uses the second and the last. A local failure still gives `unknown` if an earlier attempt
of the same write was sent.

Python's gRPC has no such hook. That client checks each request as it builds it, and recognises "no
connection" by the start of gRPC's message. If the wording changes it falls back to `unknown`, which is safe.

The Rust client already refused oversized requests before numbering them, and `pipe` bad numbers before
sending. A test now holds them to that with no cluster running.
