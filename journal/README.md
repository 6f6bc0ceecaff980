# The journal

One file for each decision or hunt: the problem, what was tried with its numbers, and what we got wrong.
Figures here were taken to find things. The repeated ones are in [docs/performance.md](../docs/performance.md).

**Bugs**

- [`bugs/`](bugs) has a page for each bug since `6d81b22`, under the bug's name: how it showed, its cause, its fix, its test and its cost. A fault case with another name has a short page that points to its explanation.
  Those that are still open are among the [known issues](../README.md#known-issues). Older entries below may describe a limit that one of these fixes has removed
- [What the fixes cost](cost-of-the-fixes.md) in speed and availability, and every change of format or protocol

[Prototypes and models](prototypes/README.md) keeps the code of designs that were tried before release 0.4.

**The protocol**

- [A restarted acceptor rejoins through an election](rejoining-by-election.md)
- [The limits of the fault model](limits-of-the-fault-model.md): five proofs checked, and what they do not cover
- [Telling a second format from a late first start](formatting-twice.md)
- [Giving the log an identity](log-identity.md)
- [One rule to keep logs apart](keeping-logs-apart.md)
- [Log time](log-time.md), and three ways in which a lease could have been shortened
- [Where the payload, the slot and the watermark go](trade-offs.md): each built both ways
- [Three large servers](servers.md): several members in one process, the beat, pinning, and what slow requests wait for
- [Holding a rate for ten minutes](holding-the-rate.md): the shared disk, slower checkpoints, each pause turned off, and a dead server
- [Stalls in long runs, the batcher's cost, and the verdict on three servers](stalls-and-the-batcher.md)
- [Commits that find nothing in the cache](cold-commits.md), and why a rename still takes two trips
- [Prefetching in step](prefetching-in-step.md), and the four aims for the lanes against 0.3.0, each with its verdict
- [Fewer bytes in the log](fewer-bytes-in-the-log.md): what a write logs, and compressing each slot
- [Compressing tenants apart](compressing-tenants-apart.md), so that no length shows a guess at another's path
- The figures after [the first speed work](figures-after-the-first-speed-work.md), and after [the second](figures-after-the-second-speed-work.md)
- [A shorter write path](short-write-path.md): four paths and two layouts, calm and under failures
- [Which test carries out each remedy](remedies-of-health.md) that `gridlog health` names
- [Cut links](cut-links.md): falling back from the short path, and a leader that gives way
- [Lasting faults](lasting-faults.md): routing by the state of the links behind each peer
- [Simulating lasting faults](simulating-lasting-faults.md): bad disks and links that stay, and service meanwhile
- [Simulating a reverted machine](simulating-reverts.md), by running its seed a second time
- [Porting the upgrade cases to format 6](porting-the-upgrade-cases.md)
- [Cases that checked nothing](cases-that-checked-nothing.md), since they passed on either verdict
- [A slow slot is not a hole](slow-is-not-lost.md): two storms of elections
- [Going round slow machines](slow-machines.md): spare proxy leaders paid, and second answers mostly did not
- [A shard that lags](a-lagging-shard.md) slows its own writes before it fills the log
- [Deposits](deposits.md): a slot only once a write quorum has the payload, and fewer packets
- [Hosts that stall](stalling-hosts.md): windows that allow for stalls, late votes to the leader, and one lap of handovers
- [Batches size themselves by who must receive them](fan-in.md)
- [Growth to a thousand nodes](growth.md): the simulated baseline, and the first steps
- [Large clusters](large-clusters.md): relays, gathered watermarks and home replicas
- [Congestion control](congestion.md): fewer messages on machines whose packets are dear
- [Nothing outside the log may change a result](settings-in-the-log.md): the audit of every setting and constant
- [An operator's change is made at most once](changes-at-most-once.md)
- [Failover, overload and full disks](failover-and-overload.md)
- [Healing across three zones](healing.md): the design, the model checker, the simulator and lost service
- [What the log records about a replica](replica-flags.md) that has diverged, or has yet to start
- [Why a grid on three plain hosts does not shrink by default](shrinking-by-default.md)
- [Coming back sooner](coming-back-sooner.md): loads on all cores, a copy's window, and when a returning replica serves
- [A zone that returns under load](returning-under-load.md): where a large replica's time goes, busy partitions, and copying votes
- [Rehearsing three zones between machines](three-zones-rehearsal.md)
- [Proving it at scale](proving-it-at-scale.md), [where the time goes at full size](where-the-time-goes.md), [the window on real machines](window-on-real-machines.md), [layouts of 36 servers](layouts-of-36-servers.md), [the whole target](the-whole-target.md), and [its second run](the-whole-target-again.md)

**Execution and storage**

- [Sessions and results](sessions-and-results.md), and [bounding what a tenant holds](what-tenants-hold.md)
- [Commands for two partitions](partitions-and-halves.md), and [sharing them between tenants](sharing-transactions.md)
- [Spreading one directory tree over many partitions](one-tree.md): the overall design
- [How a partition holds a part of a tree](split-directories.md), and [exact quotas over many partitions](escrow-and-counts.md)
- [Deciding where to cut a volume](planner.md), [a planner that cannot stick](a-planner-that-cannot-stick.md), [making one tree fast](one-tree-rates.md), [one tree for any workload](one-tree-for-any-workload.md), [spreading under load](spreading-under-load.md), [spread or whole](spread-or-whole.md), and [judging cuts](judging-cuts.md)
- [The shard of the home partition as a bottleneck](home-shard.md)
- [One volume at the peak](one-tree-at-the-peak.md), and a congestion collapse of repeated votes
- [Regrouping the replica](regrouping-the-replica.md), with a table of the old words that earlier entries use
- [Moving volumes between shards](moving-volumes.md)
- [The vote log](vote-log.md)
- [Checkpoints](checkpoints.md)
- [Large replicas: restarts, small disks and rebuilds](large-replicas.md)
- [Restarts, and catching up under load](restarts-and-catching-up.md)
- [A replica that always catches up](always-catching-up.md)
- [Four hundred million files, and eight shards](four-hundred-million.md)
- [Where a replica's memory goes](memory.md): the soak, churn and a full shard
- [Memory during a load](memory-during-a-load.md): why a state transfer passed the bound, and what can add to the peak
- [Out of memory](out-of-memory.md): reports that may be late, which volumes stop first, and what they refuse
- [Records that a store can use](records.md), and versions that no two entries share
- [Transactions, the trash, and leases that follow renames](compound-writes.md)
- [Telling a store which contents are dead](collecting-dead-files.md)
- [How the namespace is stored](namespace-store.md), against RocksDB, and [how a directory is found](namespace-lookups.md)

**Around the core**

- [The event loop](event-loop.md), [the client](client.md) and [TLS](tls.md)
- [What a node's key, a local process and a tenant may do](confining-keys.md)
- [Introducing a sidecar's clients](introducing-a-sidecars-clients.md), so that its key does only what they may
- [A batcher on each frontend's host](sidecars.md), [why clients left it and stayed away](staying-with-a-sidecar.md), [what a small request costs](small-requests.md), [the memory that it shares with its clients](mailboxes.md), and [what happens when it is behind](a-sidecar-that-is-behind.md)
- [Charging tenants at the edge](charging-tenants.md): one account for each, and backpressure
- [Telling a heavy tenant from a flood](heavy-or-flooding.md): by its backlog, and not by its rate
- [What a quiet tenant waits for](what-a-quiet-tenant-waits-for.md): huge pages, unread answers and a flood's first burst
- [Charging for long answers and large votes](charging-for-votes.md): attacks with split volumes, and what the defences cost
- [Wide transactions, and the first whole drill](wide-transactions.md): sharing votes, and the figures for every attack
- [The read budget](read-budget.md): charging for work and answers inside a replica
- [One design for flow control](one-flow-control.md): three were built, and why windows replaced the limiters
- [Addressed records and logged reads](addressed-records.md), and [the change feed of a spread volume](feed-of-a-spread-volume.md)
- [The change feed](change-feed.md), [backups](backups.md) and [the gateway](gateway.md)
- [Streams](streams.md): the plain log
- [Fast clients](shared-streams.md) in Go, Python and `pipe`, and [a thousand watchers](many-watchers.md)
- [Narrow keys, a host's share, and an archive](archive.md)
- [One volume's past: a listing, a rollback, and a floor](rollback.md)
- [A rollback that knows before it writes](rollback-rules.md): the planner's rules, and its random histories
- [A restore on more than one core](a-parallel-restore.md)
- [One format number](one-format-number.md), and upgrading a cluster in place
- [Format 5](format-5.md), and testing it against the real release before it
- [Format 6](format-6.md), its drafts, and the end of format 4
- [Rolling upgrades](rolling-upgrades.md), shown with two real builds
- [Counting requests, and recording orders](seeing-requests-and-orders.md)
- [Half a transaction in an uneven backup](half-a-transaction-in-an-uneven-backup.md)
- [Generations](generations.md): why a restore cannot repeat a fencing token
- [The operator gives the generation](the-operator-gives-the-generation.md): why a restore no longer chooses one
- [Copies in disputed volumes](copies-in-disputed-volumes.md): which copy of a file keeps its ID in an uneven restore
- [Regrouping the crates](regrouping.md), and three ways to split the client
- [Naming the state machine](naming-the-state-machine.md), and [claiming ports](claiming-ports.md)
- [A small `StateMachine`](a-small-state-machine.md): optional parts without associated types
- [Your own state machine, without a fork](your-own-program.md): the command line as a library, and the test kit
- [The status page](status-page.md), and [one judgement of health](one-judgement-of-health.md) for it, the commands and the alerts

**Speed**

- [The figures of release 0.4.0](figures-of-0.4.0.md), against 0.3.0, the first version and other systems
- [The figures of release 0.2.0](figures-of-0.2.0.md), against earlier builds and other systems
- [The baseline](baseline.md), and the earlier figures [on one machine](figures-on-one-machine.md) and [on many](figures-on-many-machines.md), whose raw reports are in [`results/`](results)
- [Winning back the tail](winning-back-the-tail.md): a shorter walk for the state hash, fewer checkpoints, and why the hash is not sliced
- [The baseline](baseline.md)
- [The load generator](load-generator.md), [what a request costs on the client's side](cheaper-clients.md), and [workloads that a split namespace will find hard](unkind-workloads.md)
- [What makes the tail](the-tail.md)
- The bottlenecks in turn, [on one machine](one-machine-bottlenecks.md) and [between machines](many-machines.md)
- [A cheaper replica](a-cheaper-replica.md): reads, replies and memory
- [The plumbing](plumbing.md): indexed rounds, cheap refusals, and why not a pool of threads, compression or fewer copies
- [Tracing stalls](tracing-stalls.md)
- [What format 4 and its fixes cost](cost-of-format-4.md)
- [What format 5 and its fixes cost](cost-of-format-5.md)
- [What format 6 and its fixes cost](cost-of-format-6.md)
- [What format 7 and its fixes cost](cost-of-format-7.md)
- [A write at a third of its cost](a-write-at-a-third.md): the store's one path, why it has no plans, and what stands in the way
- [Waiting for memory](waiting-for-memory.md): why the store's gains did not show in a cluster: split huge pages and missing hints
- [Cheaper checks of memory](cheaper-checks-of-memory.md): a check for each entry, and quicker audits and checkpoints
- [Cheaper transactions](cheaper-transactions.md): short votes, the lock table, early votes, and what still costs
- [Fewer packets and wake-ups](fewer-packets.md): corking, pauses that follow the load, what limits production settings, and naps that gained nothing
- [What a lane spends beside the store](lane-cost.md): sessions, a filter of locks, renames between partitions, and the flags of a build
- [What sets the peak on one machine](what-sets-the-peak.md): switches flipped within one run, a checkpoint in one pass, and frontends that are processes

**Checks, and what they found**

- [Thirteen faults that our own checks missed](missed-faults.md): how each was missed, and what checks it now
- [A drill with a hostile tenant](hostile-tenant-drill.md), and [one that times recovery](timing-recovery.md)
- [The simulator](simulator.md), and [its bugs](bugs-found-by-simulation.md)
- [Tenants, watchers and backups in the simulator](simulating-the-edges.md), and two tests that tested nothing
- [Simulating one tree](simulating-one-tree.md), and [its nineteen traps](one-tree-traps.md), each with a test and a planted bug
- [A simulator that judges service](simulating-service.md)
- [Simulating the faults of real disks](simulating-disk-faults.md)
- [Reviving a past grid](reviving-a-grid.md): a fault budget that hid a bug
- [Model checking](model-checking.md)
- [Judging histories](judging-histories.md), and [bugs found with real processes](bugs-found-with-real-processes.md)
- [Bugs found by review](bugs-found-by-review.md), and [a review of one tree on many partitions](attacking-one-tree.md)
- [Mending what those reviews left open](mending-open-findings.md)
- [Periodic work has its own deadline](timers.md)
- [Checking the executor's threads](thread-schedules.md)
- [Importing hostile names](importing-hostile-names.md), and [requests that never left the client](unsent-requests.md)
- [Listing a tree that is being renamed](export-under-renames.md)
- [A recursive list](scan.md)
- [Fuzzing](fuzzing.md) and [planted bugs](planted-bugs.md)
- [An independent check, from outside](outside-check.md), and [which promises held in which run](checking-the-promises.md)
- [The outside check of format 6](outside-check-of-format-6.md), and [a second one](second-outside-check-of-format-6.md)
- [The outside check of servers, scans and the archive](outside-check-of-servers.md)
- [The outside check of mailboxes, packed slots and deposits](outside-check-of-bulk.md)
- [The outside check of release 0.4.0](outside-check-of-0.4.0.md): buckets, times, and a load that is measured against the highest rate
- [Independent tests of 0.4.0 and of its first fixes](independent-tests-of-0.4.0.md), with their leads
- [Checking `health` and the healer against the simulator](checking-health-and-spares.md)
- [Checks without counted versions](checks-without-counted-versions.md): what each still catches
- [A second reading of the tests that were changed](changed-tests.md)
- [The gate](the-gate.md): where its time went, and chance in its tests
- [Making tests strict again](making-tests-strict-again.md), and why some had failed once
- [The manual](the-manual.md): halving it without losing a fact
- [The manual, tried as a new user would](a-new-user.md): nine stumbles between the README and going live
- [Final checks](final-checks.md), and [leads that nobody has followed](leads-at-0.3.0.md)
