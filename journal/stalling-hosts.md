# Hosts that stall

## The problem

On 94 real machines the cluster refused 8.7% of the peak, and [on 66 worse ones](where-the-time-goes.md) 18%, with most cores idle. A study reproduced that on one machine, with the drill that is now `scripts/weather.py`.
In its storm `db916e27` refused 22 to 49% and took 5 to 10 ballots in 10 s. The study found five causes:

1. A window is the recent rate times a horizon, which allowed only for the *quickest* recent round. Once stalls make a batch take longer than that, each window carries less than the last.
2. The proxy leader's own window does the same behind it.
3. A late slot left the short path, and only its proxy could tell the leader that it was chosen. So a stalled proxy held up the log, and cost a ballot.
4. The replica in a batcher's zone won whenever its last two pongs were good. One severe replica tripled the p99.
5. A stalling leader stayed for 3 s.

It also refuted some remedies. A flat 400 ms more of horizon ended the refusals, but failed five tests of flow control, and recovery from an overload took 2.9 s where it had taken 0.3.
Sending everything twice cost 55% more CPU. Copying the slowest fifth of the reads gained nothing once the zone only broke ties.

The simulator had stalled only a few nodes, at fixed periods. `--service --stalls storm|few|leader` now gives it the drill's weather, with three zones, round trips and syncs.

## The window

**Stalls are measured on pings, and not on the work.** The study proposed to take what a batch took, less what it waited behind other work. But no node knows that second part. We also thought of counting the gaps in which nothing is finished,
but slow syncs and large requests make such gaps too, and they grow with the window that they would widen. Pings overtake every queue, so a jump in their round trip is a stall and nothing else.
On calm machines the stall time is zero. So the allocator is unchanged, with all its tests, and so is the recovery from an overload. No message changes either.

The mean is weighted by time. A full window hurries the pings to one in 2 ms, and nearly all of those pass between two stalls, so a plain mean would fall just when it is needed.

**The patience follows the stall time too.** That was not in the study. It removed more ballots than the leader's own count of votes did, since it also covers ticks, relayed slots and a standby's wait.

| Simulated storm, each row adding to the one before | Seeds | Those in which a request fails | Ballots in 10 s |
| --- | --: | --: | --: |
| The zone only breaks ties | 12 | 9 | 4.6 |
| Stall time in the windows | 12 | 4 | 4.5 |
| Votes to the leader | 12 | 3 | 2.6 |
| Stall time in the patience, and a first quick handover | 36 | 10 | 1.2 |
| The same without votes to the leader | 36 | 12 | 1.8 |
| With the votes, a longer wait for a handover where standbys stall too, and frontends that stall with their host | 36 | 5 | 0.3 |

In the seeds that we traced among the last, the sidecars were the narrowest resource, and refused next to nothing. The requests failed in the sessions, on a host that loses half of its own time.

**The simulator missed a limit that the drill found.** With all of the above, real processes still refused up to 5.5% of only 100,000 a second, and a batch took 400 ms to be logged. A proxy has one ask at a time, so it got about 30 slots a second,
and a slot is at most a quarter of a window of 24 quanta. That limit now rises with the stall time or the wait for a grant, up to eightfold. Several asks at a time would be better, since slots over 256 KiB are relayed. That needs a leader that queues them, and was not built.

| The drill's storm, six shared cores of a busy machine | Refused, % | Ballots | Median write, ms |
| --- | --- | --- | --- |
| `fc5e80c7`, 150,000 a second | 53 | 7 | Never |
| Stall time and votes, 100,000 a second | 5.5, 0, 0.3 | 2, 2, 2 | 864, 362, 364 |
| With the higher limit, 150,000 a second | 0, 3.0, 0 | 1, 1, 0 | 167, 369, 164 |
| With late slots relayed as well, and asks repeated | 0, 0, 0 | 0, 0, 0 | 140, 133, 154 |

The last row's changes gained nothing that showed in the simulator.

**Real machines showed a cost.** Fifteen of them ran 400,000 a second, with 30% of stalls added to every host and one shard at its capacity. The old build refused 3 and 8%, with medians of 143 and 244 ms.
With the stall time, 0 and 0.6% were refused, but the medians were 2.0 and 0.86 s. The wider window had become a standing queue, and the clients, with 64 requests in flight each, kept the rest of the backlog.
Our claim that an overload is unchanged had held only for calm machines. So the least backlog of the last 200 to 400 ms is now taken off the stall time, eightfold.

| `--stalls overload`, the three seeds of six whose lanes are narrowest | Median, ms | Answered, % |
| --- | --- | --- |
| No stall time in the windows | 169, 177, 173 | 68, 62, 67 |
| The whole stall time | 314, 336, 327 | 80, 73, 86 |
| Less four times the best peer's standing queue | 228, 298, 266 | 76, 70, 83 |
| Less eight times the median peer's, which was chosen | 193, 224, 210 | 73, 66, 78 |

The storm lost no request in 12 seeds with that rule. It is a trade between delay and goodput, and does less where the log's links are narrowest: 255 ms, against 336 and 149. It has not run on real machines.

**Following the `Q`-th best replica lost, and was left out.** A batcher counts a write as finished once every replica that keeps up has finished it. A review proposed the `Q`-th best, where `Q` is the number of copies that trimming needs.

| A write is finished at | Seeds of 200 that miss the promise of flow control |
| --- | --: |
| Every replica that keeps up, without this page's other changes | 10 |
| The same, with them | 12 |
| The `Q`-th best of those that keep up | 11 |
| The `Q`-th best of all that answer | 14 |

The counts are within their noise, but both new rules missed the same four seeds that the second row keeps: 56, 112, 120 and 128. In some of those, requests failed at 50 to 80% of the capacity. We did not trace those. Our guess is that the third replica falls behind, and its share of the reads is lost.

## Votes to the leader

The prototype sent every vote to the leader, which adds half to its messages, and would have failed the test that the leader is thin. An acceptor now reports a vote only if it has not seen it committed after 60 ms. A calm leader gets none.
The leader counts a vote only for the very assignment that its term has made, so ballot, slot, payload and stamp all match.

We first meant the leader to ask which slots each acceptor has votes for in its ballot, which would cover relayed slots too. But a leader whose machine was reverted gives a slot out twice in one ballot, and would count the old votes for its new value.

Our first wait was 25 ms, and with four columns a calm leader did get reports. An acceptor heard of commits only with its column's next slot. It now also takes them from the leader's enrolments, which come every 50 ms.

## The handover

The prototype handed over once the leader's mean delay was twice a standby's. In the simulator that took over a second in 17 seeds of 18, and up to 11 s: the mean covers 2 s, and the links' delay is in both sides.
The leader now takes the time-weighted mean of its own timers' lateness, and compares it with what the standby's mean exceeds its present delay by. That took 0.6 s on average in 15 seeds of 18, and 1.3 to 2.5 s in the others.
It also closed [slow-leader-shrinks-the-window](bugs/slow-leader-shrinks-the-window.md). On disks whose syncs take seconds it called needless elections, which a test caught, so the wait now grows with the syncs.

**The circle.** The run on 66 machines had 45 ballots in a minute. A leader gave way after 200 ms to any standby that was much quicker at that moment, and only the slower comparison of means remembered that a node had given way.
We infer that this was the circle, and a script in which each node is late while it leads shows one. Now a node to which the lead returns within a minute waits 15 s before it gives way for speed again. One that lacks a quorum or a shard still goes at once.

An independent review found three faults by reading. A slot had no bound but the window's, so a large quantum could have made one too long for a message. A much slower leader no longer gave way during a change of membership.
And one with a bad link could stay for those 15 s, which is now 3 s if its delay is over 300 ms.
Another found that a repeated ask was dead time if the leader had answered it already: after one lost grant the next write waited 499 ms, and not 49. An ask is now repeated only while the leader is silent.

## A shard that lags: a first design

[A simpler one](a-lagging-shard.md) was built.

If two of a shard's three replicas fall behind, the third still serves, and the batchers follow it. Trimming needs two, so the log grows until it is full, and then every shard stops. That shard's writes should be slowed first.

Following the `Q`-th best replica cannot do it. A replica that is 2 s behind stops answering pings, so the batchers lose sight of it just when it matters. And a batcher of a large cluster hears only its home replica.
Nor should lag alone slow anything: a replica that is being rebuilt is minutes behind and gaining, and the log has room for that. The rule needs the room on the acceptors' disks, which only they know, and the saved slots, which only the leader knows.

1. An acceptor tells the leader what share of its room the log takes. Today it says only that its disk is full.
2. From half full, the leader names each shard that holds the trim point back and whose `Q`-th replica is still saving. A dead replica gains nothing from fewer writes, so a dead shard fills the log as it does now.
3. It gives that shard a *write share*, which falls from all at half full to a tenth at nine tenths, and rises again while that replica gains on the log. It tells the shard's replicas, and the order lapses unless it is renewed.
4. A serving replica adds the share to its pongs. A batcher keeps one more flow for the shard's writes, whose window is that share of their recent rate. So the usual rule holds and refuses them, tenants are treated fairly, and reads are not touched.
5. Votes, aborts and renewals of sessions never enter that flow. A batcher cannot tell a lease's renewal from another write, so the state machine's gate would have to say.

That is three new messages in format 6 and a new hook for state machines, and nobody has reviewed it. The simulator's lasting faults with small disks are the place to test it.

## One judge of peers: a first step

The leader's own history of each proxy's round trips is gone, and `peers/peer.rs` is the one record that a pool keeps of a peer. The roles ask for a `State`, where they compared delays with 900, 1,800 and 3,600 s.
The pongs still carry those delays. `marks`, `congestion`, `batcher/home`, `fan_out/deliveries` and the node's heartbeats still judge by themselves. `timeouts` had 131 functions, and has 133: one went and three came.

### A second step: one type for a state and a delay

`peers::Delay` is up with a delay, full, cut off, draining or down, and is ordered in that way. Pongs, pools, quorums and standbys all use it, and a sum is as bad as its worst part.
`State`, and all arithmetic on 900, 1,800 and 3,600 s, are gone. That arithmetic had hidden a rule, which is now written down: if the best peer is full, any that answers is fit.

**The wire still has those numbers,** in both formats, and only `Delay`'s own encoding knows them. An encoder cannot see the log's format, so tags would need a second variant of six messages while format 5 is served, and would delete nothing.
A draining proxy has a number of its own, which 0.3.0 reads as cut off. Clients still get a `Distance` as one duration.

**It is not yet one judge.** `marks`, `congestion`, `batcher/home`, `fan_out/deliveries` and the node's heartbeats are as they were. The files of `timeouts` had 139 functions before this step, deposits and the limit on a lagging shard, and have 140.

## After deposits

[Deposits](deposits.md) took the proxy leader out of a slot's way. The drill then ran once, at 100,000 a second on six cores that compilers shared. So its ratios of the p99 mean little: its mild weather came out worst of all but the storm.

| Aim | The drill | The simulator |
| --- | --- | --- |
| Nothing refused in the storm | None | None, in 24 seeds |
| At most 1 ballot in 10 s of storm | 1 | 0.46 on average |
| A p99 of 1.2 times that in mild weather, beside a severe host | Not shown. Writes/reads took 69/63 ms beside a proxy, 118/133 an acceptor, 68/71 a replica and 51/39 four hosts, against 182/252 | 1.05 times on average in 15 seeds of 18, and 1.7 to 2.7 in the others |
| Under 1 s of harm from a severe leader or zone | The leader's ended after 0.3 s. A zone's ended after 0.5 s in a second, quieter run, with a p99 of 73/25 ms against 28/20 | It gave way in 0.66 s on average in 14 seeds of 18, and in 1.3 to 3.9 s in the others |
| Recovery from an overload within 1 s | **Missed:** service was last lost 2.3 s after the excess had ended, in that second run. We did not trace it, or run the older build beside it | |

| Bug | Now | What else causes it |
| --- | --- | --- |
| `slow-leader-shrinks-the-window` | Closed earlier | |
| `starved-machines-stop-the-peak` | Open, until a run at full size shows otherwise | Its holes and its reads' wait are mended in the simulator's fleet |
| `flow-promise-is-not-kept` | Open. 9 seeds of 200 miss, where 14 did | Those worlds have no stalls. [Its page](bugs/flow-promise-is-not-kept.md) has the causes that are known, and we did not trace these nine |
| `dear-packets-stop-writes` | Open | A node that handles 500 packets a second cannot answer the pings of 48 sidecars and 18 replicas, we think. It was not traced |
| `catching-up-delays-recovery` | Open | The returning replica must run what it missed, which takes as long as it takes |
| `many-batchers-overdraw-a-window` | Open | A resource must hear of a flood before it can close a window |

## What stands in the way

- Beside four severe hosts the simulated p99 was 1.16 times that in mild weather, on average, in 14 seeds of 18. In the other four it was about twice, which we did not trace.
- A simulated storm still costs 0.6 to 1 ballots in 10 s. Over a third are handovers, and we take most of the rest for ticks and relayed slots at a stalled proxy. The leader knows a tick's value, and could give it to a second proxy in the same ballot.
- `gridlog-sim --service` misses 14 of its 200 seeds, which is its test's limit. In the seven that we looked at, the disks are narrowest. We did not show whether the rise from 10 is noise.
- `dear-packets-stop-writes` still shows, with 59% answered. `catching-up-delays-recovery` and `many-batchers-overdraw-a-window` have no stalls in them, so nothing here touches their causes.
- **The drill's aims for the p99 are not shown.** It ran once more, before the rule for standing queues, while compilers filled the machine and its own cores. Even mild weather then had a p99 of 58/66 ms, where the study had 26/19.
  Beside a severe replica it was 77/176, beside four severe hosts 119/134, and beside a severe leader 244/220 with one ballot. Two storms refused 0.2% and nothing, with 2 ballots and 1. That needs repeating on quiet cores.
- Not measured: the drill's recovery from an overload, the layout of large servers, and a flooding tenant in a storm. The drill's `--delay-ms` ran only once, on an overloaded machine.

## The verdict at 0.4.0

The drill then ran on quiet cores, as five copies at once with six cores each, at 120,000 a second and with a million files. Each figure is one run.

| Beside | Writes' p99, over that in mild weather | Reads' |
| --- | --- | --- |
| A severe sidecar | 1.00, 0.97 | 1.01, 0.97 |
| A severe proxy leader | 1.05, 1.04 | 0.99, 0.98 |
| A severe acceptor | 1.12, 0.94 | 1.17, 1.14 |
| A severe replica | 1.08, 0.98 | 0.98, 1.07 |
| All four at once | 1.17, 1.23 | 1.14, 1.12 |

Mild weather had a p99 of 27 to 29 ms for writes and 20 for reads, and nothing was refused in any of these.

| 400,000 a second for 10 s | `db916e27` | 0.4.0 |
| --- | --- | --- |
| Service was last lost, in seconds after the excess | 2.8, 2.2 | 0.5, 0.6, 1.4 |
| Refused, % of the usual load's 22 s | 7, 16 | 14, 15, 13 |

**So the 2.3 s was no regression.** We had compared one run on busy cores with the study's one run of 0.3 s, and had not run the older build beside it. Side by side, that build is the slower, and its 0.3 s did not repeat.
The measure also includes up to 0.5 s in which the extra generators still send their backlog. In both builds some requests took 2 to 5 s while the overload lasted.

| Point | Verdict |
| --- | --- |
| 1 to 4: the zone, the window, the leader's votes and the handover | Done, but for following the `Q`-th best replica, which lost |
| 5: a shard that lags | [Done](a-lagging-shard.md) |
| 6: one judge of peers | **Not done.** A pool has one record and one enum for each peer. `marks`, `congestion`, `batcher/home`, `fan_out/deliveries` and the heartbeats still judge by themselves, and the named timeouts rose from 131 to 140 |

Each of those five measures something else: a link's bulk, all links together, an unused shard, a subscriber, and a process. Merging them changes elections and admission for no gain that a user would see, so we did not begin it just before a release.

| Aim | Verdict |
| --- | --- |
| Nothing refused in the storm | Met in the last drill, and in 24 simulated seeds |
| At most 1 ballot in 10 s of storm | Met there, with 1, and 0.46 on average |
| 1.2 times the p99 beside any severe host but the leader's | Met, with at most 1.17 |
| Under 1 s of harm from a severe leader or zone | Met in the drill, with 0.3 and 0.5 s. Missed in 4 simulated seeds of 18 |
| Recovery from twice the highest rate in under 1 s | Met in two runs of three. The rate was twice what the study found for `db916e27`, and was not searched again |
| The same on large servers, with several active proxies, and beside a flood | Not measured. The drill has no such layouts |

| Bug | Verdict |
| --- | --- |
| `slow-leader-shrinks-the-window` | Closed |
| `starved-machines-stop-the-peak` | What was left was [at the frontends](a-sidecar-that-is-behind.md). [Another run at full size](the-whole-target-again.md) judges that |
| `dear-packets-stop-writes` | Open. [The number of links](bugs/dear-packets-stop-writes.md) fills such nodes, at 9 slots a second |
| `catching-up-delays-recovery` | Open. A replica [must run what it missed](bugs/catching-up-delays-recovery.md), and gains on the log only with the time that is left |
| `many-batchers-overdraw-a-window` | Open. Only [asking before every first request](bugs/many-batchers-overdraw-a-window.md) would prevent it, which costs a quiet cluster a round trip |
| `flow-promise-is-not-kept` | Open, in 10 seeds of 200. [Six are transactions](bugs/flow-promise-is-not-kept.md#at-040) whose votes no window counts, one is a slow recovery at the batchers, and three are not traced |
