# Why clients left healthy sidecars, and stayed away

On 66 machines, with 2 billion files, 3.9 million requests a second and 30 sidecars, the cluster collapsed and did not recover. About 3,300 of the
30,000 clients had moved to the six other batchers. Those were 95 to 100% busy, and their packets filled the network of machines that also held
acceptors, proxies and leaders. 22% of the requests were refused. Freezing the six sent the clients back, and refusals fell to 11%.
The frontends' hosts were 80 to 87% busy, and their hypervisors withheld up to 29% of the CPU.

The clients record no reason for a move, so **we do not know how much each cause below added on those machines.** They come from reading the steering
code. Each one with a test was reproduced in simulated time: the test fails on the old code.

| Cause | Now | Test |
| --- | --- | --- |
| Every pause of 75 ms moved the host's sessions | A session that has seen a pause of up to 400 ms puts up with twice as long, for 20 s | Yes |
| Going back took a dial, after a wait that doubled up to 5 s with each move | The session keeps the connection, and is back when its ping is answered | Yes |
| A return counted only if connecting and the TLS handshake took under 25 ms, or four pings of the other batcher. On a starved host they take longer, and each session that leaves starves it more | A sidecar's handshake is not timed | Yes |
| A sidecar that was 25 ms from the cluster made all its sessions dial other batchers, over and over. They moved if one was half as far, so the two balanced only once the other batchers were saturated | The limit for a sidecar is 100 ms. The ping to the other batcher is added to its distance, both for leaving and for returning | Yes |
| After some seconds without results, any batcher that answered was taken for better | Not one that is behind with its clients. After meeting one, the session calls nobody for 5 to 10 s | Yes |
| A search for a quicker or nearer batcher came before the return | The return comes first | No |
| A return got a permit to dial only while fewer than 8 dials of any kind were under way, and otherwise waited for up to 10 s | Only returns count towards the 8, and the wait is at most 0.5 s | No |

## With real processes

One machine, a sidecar and two other batchers, TLS, and 100 connections with 13,000 requests a second. Other work kept the machine very busy.

| The sidecar is stopped | Writes that the other batchers carried | Writes' p99, ms | Longest gap, ms |
| --- | --- | --- | --- |
| For 120 ms in every 700, before | 51% and 49% | 154 and 120 | 89 and 95 |
| The same, now | 0.6% and 0.7% | 142 and 132 | 137 and 138 |
| Once for 2 s, before | 45% in the second after | 87 | 109 |
| The same, now | None in the second after | 183 | 137 |

## What it costs

- For 20 s after a pause, a real freeze is noticed later: after three such pauses, which is 1.2 s at most.
- A host whose sidecar is 25 to 100 ms from the cluster now stays slow, where it used to move.
- A sidecar that thaws runs the stale requests in its sockets. It did so before too, and a write still runs at most once.

## What is left

Nothing limits the sessions of a sidecar that is dead or frozen, other than [the spacing of their packets](sidecars.md#when-it-fails) and the batchers' own
flow control. Several such hosts at once can still saturate the other batchers. Those should not share machines with acceptors.
