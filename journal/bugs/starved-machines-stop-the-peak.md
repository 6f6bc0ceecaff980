# starved-machines-stop-the-peak

**Found by** [the run at full size](../proving-it-at-scale.md), in which a few hosts lost over half of their processor time.

**How it showed.** Every generator had writes refused, also on calm hosts, and there were 41 ballots in ten minutes. The later stop of all writes was [starved-replica-stops-writes](starved-replica-stops-writes.md).

**The search.** `gridlog-sim --service --starved` lets some nodes run for 10 to 36% of each period of 20 to 400 ms, and judges the clients on the other hosts.
Its first form had four proxy leaders, a load of 70%, and a starved leader too. 8 of 40 seeds failed, so we starved one role at a time in those.

| Starved alone | Seeds of the 8 that failed |
| --- | --: |
| Two sidecars, a replica, or an acceptor | 0 |
| The busiest proxy leader | 7 |
| The leader | 1 |

Our first guess was that the starved sidecars' queues took the others' windows. Those runs gave it no support.

**Causes.**

1. Between its stalls a starved proxy has no work, and looks quicker than any that has a queue. Batchers gave it batches, and it stalled with their slots. That stopped the whole log, and often cost an election.
2. Batchers took their spare proxies in steps of three. With three spares all took the same two, so the third stood idle while writes were refused.

**Fix.** The leader notices a proxy whose round trip has twice jumped by 50 ms within 2 s, unless most have. It makes that one a spare, and gives it a distance of a second in the pings that it sends anyway.
The mean delay, which it already had, cannot serve: a sample counts for at most 50 ms, which a busy proxy's queue reaches too. Spares are now dealt in steps of one.

We first let each batcher find the stalls itself. Elections went on, probably since a starved sidecar cannot tell a proxy's stalls from its own.

**Tests.** `a_proxy_is_unsteady_only_if_it_keeps_stalling_and_enough_others_do_not` has the rule. [A script](tests/starved-machines-stop-the-peak.py) stops the busiest proxy for 160 ms in every 250, beside syncs of 20 ms. At 50,000 requests a second, in one run each:

| | Elections in 15 s | Mean latency, ms |
| --- | --: | --: |
| Before | 60 | 113 |
| After | 0 | 25 |

At 20,000 a second, with eight clusters on five cores, one of its first eight runs had two elections. We did not trace those, so the script is not in the gate.

At 70% the simulated cluster still refused requests in 6 seeds, since three proxies of four had too little capacity, or for its starved leader. The world now has six proxies, a load of 60% and a sound leader, and 36 of 36 seeds pass.
That form was not run without the fix.

A later trial on real processes starved the leader, the busiest proxy, an acceptor, a replica and a batcher together, each at its own moments, with syncs of 20 ms on all and 100,000 requests a second.
With stalls of about 160 ms, the whole load was answered in a mean of 51 ms against 22, and there was no election after the first 3 s. With stalls of about 64 ms it took 66 ms, and there was one. Each is one run.

**What remains.** The peak itself was not run again, so we do not know that these were its only causes. A shard that needs all three of its replicas is overloaded when one is starved, and every client uses that shard.
In two seeds a starved leader kept its office while the log was full, which is [slow-leader-shrinks-the-window](slow-leader-shrinks-the-window.md). `--starved --leader` starves only the leader, and passed ten seeds.

**Cost.** A proxy that keeps stalling gets no work, even while the others are full.

It has since run twice on 36 servers, before and after the work on stalling hosts, and still refuses requests. [Where the time goes](../where-the-time-goes.md) has both runs.

With deposits and compressed slots, [the whole target](../the-whole-target.md) ran for ten minutes with no ballot, and the servers refused 0.018%. What is left is at the frontends: a starved host fills its sidecar's one event loop.

The records of that run show that the loop was not merely full. Once it was 100 ms behind, its clients fell back on their sockets, which kept it behind. [That is mended](../a-sidecar-that-is-behind.md).

[The next run](../the-whole-target-again.md) had that change, more frontends' hosts and calmer ones. It refused 0.010%, in three bursts whose cause is not known.
