# Where the payload, the slot and the watermark go

Each of these could go either way on paper, so each was built both ways and run on the same machines.

| Question | On main | The other side |
| --- | --- | --- |
| Payloads | Around the leader | Through it, as in the paper: commit 4c6e45c |
| The slot | Given once the payload is at the proxy | Given while it is on its way: commit 7abbb4c |
| The read watermark | Fetched by batchers | Fetched by replicas: commit 34eacad |
| Unbatchers | In the batcher's process, or apart: both are layouts | |
| Write quorum | A majority of a column, or all of it: both are layouts | |

## The runs

24 two-core virtual machines: 6 batchers, 2 leaders, 2 proxies, 4 for acceptors, 2 shards of 2 replicas
and 6 load generators, with 2 million files. The three changes were applied to 10c923f for the runs.
The six variants took turns, three times over, 6 s each. Cells are the median of the three runs, with
their range for the write median, in ms.

| Load | Variant | Write p50 | Write p99 | Read p50 | Read p99 | Leaders, cores | Edge, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000/s, frontends | main | 17.9 (16.8–22.4) | 42 | 11.7 | 31 | 0.10 | 1.18 |
|  | through the leader | 16.2 (14.3–17.5) | 38 | 11.2 | 33 | 0.14 | 1.17 |
|  | slot first | 16.6 (12.6–21.8) | 44 | 10.8 | 37 | 0.14 | 1.18 |
|  | replicas fetch | 16.5 (16.2–19.6) | 40 | 12.1 | 32 | 0.08 | 1.11 |
|  | unbatchers apart | 21.5 (18.2–23.6) | 42 | 13.1 | 34 | 0.08 | 1.36 |
|  | `2x2`, `Q = R` | 18.9 (16.2–22.9) | 40 | 13.0 | 41 | 0.06 | 1.17 |
| 500,000/s, pipelined | main | 18.8 (15.7–21.8) | 46 | 13.0 | 36 | 0.08 | 1.04 |
|  | through the leader | 15.4 (14.6–23.6) | 41 | 11.9 | 37 | 0.15 | 1.06 |
|  | slot first | 19.7 (17.4–25.0) | 49 | 14.0 | 48 | 0.13 | 0.99 |
|  | replicas fetch | 20.9 (20.1–23.7) | 48 | 15.4 | 36 | 0.09 | 0.94 |
|  | unbatchers apart | 23.7 (15.2–29.0) | 60 | 14.0 | 37 | 0.07 | 1.09 |
|  | `2x2`, `Q = R` | 20.8 (19.3–24.2) | 45 | 14.0 | 40 | 0.07 | 1.04 |

One generator of six gave no report in one of the frontends runs with unbatchers apart.

The machines' own noise is larger than any difference in latency: one variant's write median moved by
up to 14 ms between its runs. So latency decided nothing, and CPU and messages decided everything.

## What we kept

**Payloads around the leader.** Relaying saves a hop, and may be 2 or 3 ms quicker. But it nearly doubled the
leader's CPU at an eighth of the peak, and that cost grows with bytes. The peak is about 180 MB/s of
commands, which is all that one of these machines can move. Around the leader, its traffic does not
depend on the payload at all.

**The slot after the payload.** We expected the saved hop to show, and it did not. Giving the slot
first makes the leader hear from every batcher, so its CPU rose by about half with six of them and
would go on rising. It also lets one slow batcher hold up the log, and it was the only variant that
refused any request.

**Batchers fetch the watermark.** A read then waits for one batch, not two; with replicas fetching it,
the read median was 0.4 to 2.4 ms later. We had thought that replicas would win in a large cluster,
where they are fewer than the batchers and so ask the acceptors less often. But a replica then hears
from every batcher, as an acceptor does now, so batchers have to slow down just as much: see
[fan-in](fan-in.md).

**Unbatchers.** Apart, the edge used 15% more CPU for frontends and 5% more for pipelined clients, and
a client needs two connections. So `gridlog init --rate` puts them together. On one large machine,
where a batcher's one thread is the limit, apart lets it serve more, so that is the default there.

**A majority of a column.** With `Q = R` a read asks one acceptor of each column, but a write waits
for the slowest of its column, and the grid does not survive a zone. It was no quicker here.
