# The status page and the metrics behind it

The page no longer judges the cluster itself, and nodes now keep ten seconds of their counts of requests: see
[one judgement of health](one-judgement-of-health.md).

**Who gathers the statuses.** The browser could ask every node itself, but that needs a route from the
operator's desk to each of a thousand HTTP ports, and every open tab would multiply the load. A
background survey would cost something when nobody looks. So the node that serves the page surveys on
demand over the ordinary port, with its own certificate, and all watchers share the result. Only this
was built. With 307 processes on one busy machine a survey took 43 ms and made 150 kB of JSON; a second
caller got it in under 1 ms.

`gridlog status` opens 512 connections at once, but a batcher gives its clients all but 128 file
descriptors. The page's survey therefore takes 64 at a time, and the reserve is now 192. The price is
that silent nodes are slow to survey, a second for each 64, so the survey runs apart from the request
that began it and a later request collects it.

**No history on the nodes.** They report totals, and the browser takes differences by each node's own
uptime. So a rate needs two surveys, and the first picture has dashes.

**Latency without a cost for each request.** Batchers already worked out how long a batch took to be
logged and how long a read round took, for admission and hedging. The histograms only count those
values. What a client waits in all is not measured on any node, since a request enters at a batcher
and leaves at an unbatcher, and the documents say so.

**The older Prometheus format.** The metrics library writes only OpenMetrics, and `promtool check
metrics` reads only the older text format. The page now names counters the older way, which both
scrapers and `promtool` accept.

**What looking at it changed.** In the first screenshots a shard's three replicas wrapped two and one,
the tall side boxes pushed the leader and the grid far apart, and sixteen columns did not fit in a row.
The unbatchers' figure was labelled "replies" and read 38,000 a second beside 100,000 requests: the
counter counts sends, each of which may carry several answers.

**What trying the operator's guide found.** After `member replace`, a restart of `gridlog host` started
the removed node every second for ever: it is still in the first membership, and refused with status 1
like any crash. That refusal now has a status of its own, which `host` and the systemd unit respect.

**What the page showed.** With 307 processes, seven of them killed or frozen, on a machine whose load
average was over 100, it read "no leader": there were 57 elections in about half a minute, and batches
took seconds to be logged. The cause was not traced. The picture in the documents was then taken with
`patience_ms = 500`, where there were two. An earlier run at the default, with the load average near
50, also had two.
