# Batches size themselves by who must receive them

## The first rule

A batcher or proxy that has been quiet sends at once, and each send then costs a pause of 50 µs for
every message that it causes. An idle cluster waits for no timer, and a busy node sends at most about
20,000 messages a second however many shards there are.

## What real machines said

On two-core virtual machines, 30,000 requests a second already took 9.5 ms a write at the median. `top`
showed why: a proxy's machine moved 40,000 TCP segments a second each way and spent 70% of a core on
the network, at any load. The pace was a ceiling, and the system sat at it. We suspected BBR's pacing
first; CUBIC made no difference (write median 16.7 against 12.7 ms at 60,000/s, and 11.5 against 11.8
at a quarter of the pace).

So the pause is now also at least one measured round trip, up to 2 ms. On loopback that changes
nothing. Between machines it cuts the messages several times over, and a congested network lengthens
its own batches.

Each load generator's sessions also used to spread over all batchers. With `Options::home` the
sessions of one machine share a batcher, and the batchers' loads are exactly even.

## What the simulator said

`gridlog-sim --census N` counts each role's messages in a cluster of `N` nodes, about four fifths of
them batchers. Sent and received a second, at the busiest node of each role, under load:

| Nodes | Acceptor, before | after | Proxy, before | after | Replica, before | after | Leader |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 125 | 69,719 | 40,369 | 39,762 | 35,995 | 16,834 | 12,229 | 6,034 |
| 250 | 140,280 | 41,458 | 46,520 | 36,036 | 17,006 | 11,754 | 4,824 |
| 500 | 273,546 | 40,823 | 48,809 | 32,447 | 17,152 | 11,794 | 4,911 |
| 1,000 | 503,703 | 38,752 | 51,825 | 29,515 | 19,905 | 10,972 | 5,122 |

Every sender kept to its budget, and still the acceptors drowned: each batcher asks every column for
watermarks, so more columns do not help. A batch's pause now also counts the messages that the busiest
*receiver* would get if every batcher sent one. The count found a plain bug as well: idle proxies got
17,000 pings and answers a second, because a ping counted as missed the moment it was sent. It is 1,500 now.

## What it costs, and what is left

With 130 batchers a batch waits up to 4 ms, and with 780 up to 26 ms. Messages at a node are bounded,
but links are not: every batcher has a link to every replica, so their number is the product of the
two. The way past both is a tier that gathers the reads of many batchers, as proxies gather their
writes. It would add a hop, and was not built.
