# One thread and one loop for a node's sockets

The roles are state machines that batch best when they see everything that has arrived, are polled
once, and have their output written once a socket. The question was what should drive them.

Figures here are from a dev build (opt-level 2) on a 32-core machine with a load average of 50 to
100 from other work, one run each. They are rough.

## mio, not tokio

With tokio, the roles would be one task and each connection one or two more, with a channel and a
wakeup between them and a buffer each. Its timers tick in milliseconds. And no task knows when a
round is over, which is the moment to flush. We did not build that version, so this was a judgement
and not a measurement. A loop on mio has the round for free, and one read buffer for all sockets.
The price is our own code for accepting, dialling and fairness. tokio runs the HTTP port and the
client library, where none of this matters or where users expect it.

| | |
| --- | --- |
| 19,000 idle clients on one batcher | 530 bytes of resident memory each, and 22 µs of CPU to let each in |
| An idle default cluster | 0.5% to 0.7% of a core a node; 0.04% for an unbatcher |

## Timers

epoll rounds a timeout up to a millisecond, and a write passes several roles that each may wait
briefly to fill a batch. A wait of 200 µs took 1,069 µs at the median with epoll's timeout, and
223 µs with a timerfd. The timerfd is set only for waits under 5 ms, and not again if it is already
set for sooner.

## After a partition

TCP doubles its retransmission timer, so a link stays silent long after the network is back. We had
the kernel discard every packet for a peer's sockets, and timed the first byte after it stopped:

| Partition | 0.3 s | 0.65 s | 1 s | 2 s | 4 s | 8 s |
| --- | --- | --- | --- | --- | --- | --- |
| Left to TCP | 440 ms | 26 ms | 607 ms | 1,299 ms | 2,688 ms | 5,600 ms |
| `TCP_USER_TIMEOUT` of 700 ms, and a fresh call every 300 ms | 439 ms | 299 ms | 256 ms | 226 ms | 10 ms | 252 ms |

Pings of our own would do the same, but they cost packets on links that carry data one way, and a
peer that is only short of CPU would fail them. Its kernel still acknowledges. What the kernel's
timeout cannot see is a middlebox that acknowledges bytes and then drops them.

## Bugs that tests found

- A link that died just after it came up was not dialled again until its first call's deadline. It
  was still on the list of links to watch, so a new message did not bring the next look forward. At
  the usual timeouts that would have been an occasional pause of up to 3 s. The test runs with
  timeouts too long to fire, and hung.
- A process test failed with "address in use" on a port that had just been found free. The check
  had listened on it, and a child that another thread was starting can hold a copy of that listener
  until it calls exec. The check now binds without listening.
