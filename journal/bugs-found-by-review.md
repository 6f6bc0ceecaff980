# Bugs found by an independent review

Somebody who had written none of the protocol read all of it against the promises, looking for a
lost write, a stale read, two values in a slot, a shortened lease, a wedge, an unbounded queue or a
panic. Each suspicion was written as a script in `crates/log/protocol/tests/scripts` and had to fail
before anything was changed.

The reading found no way to a wrong answer, and eight ways to stop serving. The simulator had passed
thousands of seeds with all of them in place.

| What happened | Why | What changed | Test |
| --- | --- | --- | --- |
| **Adding a spare stopped the cluster** while one acceptor of three was dead, which is exactly when a spare is added. | The entry named the runs that had answered the *last election's* probe. A healthy voter that had been 5 ms late then entered the new epoch as a witness, leaving one voter. | A change makes a probe of its own. | `a_change_does_not_unseat_a_voter_that_merely_missed_the_last_election` |
| **Any change stopped a grid** with two of three dead in one column, though the other column was taking writes. | An epoch begins with an election, and nothing asked whether one could be won. | The change is refused, and names the absent. | `a_change_is_refused_if_the_next_epoch_could_elect_no_leader` |
| **One client could make a batch that no link carries**, and the batcher would have sent it again for ever. | Only writes sealed a full batch. Renewals and new sessions could grow one to 32 MiB. | They seal it too, and go through admission. | `a_flood_of_renewals_makes_no_batch_too_large_to_send_and_starves_nobody` |
| **One frame could fill the table of sessions**, and lock out every new client for 90 s. | Opening a session takes two bytes, and nothing limited it. | A connection may open 512 at once, and 16,384 in a session's lifetime. | `one_connection_cannot_fill_the_table_of_sessions` |
| **A client of large requests got everybody refused.** | Admission counted requests and not bytes, and a buffer went from no pressure to full. | A kilobyte counts as a request, and the second half of each buffer is for clients that have had little. | `a_client_of_huge_writes_cannot_take_all_the_room_for_writes`, and the same for reads |
| **Full disks were never trimmed in an idle cluster.** | A full acceptor ignored pings, so the leader took itself for deaf and stopped ticking, and trimming rides on ticks. Two sound fixes had met. | A full acceptor answers, with a very long backlog. | `full_disks_are_trimmed_though_nobody_is_writing` |
| **A failover could take two elections.** | A standby kept an ask that had been sent to all leaders, and granted it on taking office. The proxy had long since spent it, so the slot was a hole. | A leader forgets asks when it takes office, and proxies ask again when it says so. | `a_new_leader_makes_no_hole_by_granting_an_ask_that_the_old_one_answered` |
| **A removed node could panic at each start**, where it should exit. | It held both an acceptor and a replica, and its vote log knew of the removal before its cached membership did. | It starts no replica. | `a_node_that_finds_its_own_removal_in_its_vote_log_starts_and_says_so` |

A ninth was suspected by the author of the model, and is the only one that could have lost data. An
acceptor marked its disk whole after any copy for a seat, even one that a deposed leader had asked
for. After another restart a wiped disk then passed for a merely restarted one, which `trust_disks`
and `gridlog vouch` believe. Marking it only on hearing of the seat would strand a new grid whose
power failed just before that. So the disk records which run copied, and is whole if the entry names
that run (`an_empty_disk_is_not_made_whole_by_copying_for_a_change_that_does_not_name_that_run`).

One script was wrong at first. To show that the vote of a dead run completes no quorum, it required
that the proxy announce nothing at all. The proxy rightly got the batch chosen in a later slot. It
now requires that the proxy not announce that slot in that ballot.

## A second review

Another reader took what the first had not: moves, admission, execution and its threads, the client's
verdicts, the change feed, backups and the gateway. It too found no way to a wrong answer, a lost
write or a command that runs twice. Each test below failed before its fix.

| What happened | Why | What changed | Test |
| --- | --- | --- | --- |
| **Any client could exhaust a replica's memory with reads.** | Admission weighs queries, and nothing weighed answers. One frame holds tens of thousands of listings, each of up to about 300 KiB, and a round built them all. | A partition gets 8 MiB of long answers a round, and a lane about 32 MiB. Its further reads are refused as overloaded. | `a_flood_of_long_answers_is_cut_short_and_only_for_its_own_partition`, and the same spread over partitions |
| **A thousand tiny reads made a lane reserve 500 MiB.** | A client names its own unbatcher, and each name got a buffer as large as the last round's largest. | At most 8 MiB is reserved in advance. | `naming_a_new_unbatcher_for_each_read_reserves_little_memory` |
| **The log stood still for seconds after its acceptors were voting again.** | See below. | A proxy sends its open slots to an acceptor as soon as that answers again. | `restarts_that_outrun_catching_up_stop_the_log_only_until_the_disks_are_back` |
| **No leader was ever elected while acceptors took over 300 ms to answer.** | A probe was dropped after a fixed wait, and the next ignored its answers. | Late answers double the wait, up to eight times as long. Silence does not. | `a_leader_is_elected_though_every_report_takes_longer_than_a_probe_first_waits` |
| **A backup could miss a whole move.** | It compared the placement at its start and end, and looked for moves in the journal. A volume that went and came back behind a later checkpoint passed both. | A checkpoint from after a change of placement is refused. | `a_backup_fails_if_a_volume_goes_and_comes_back_meanwhile` |

That last test shows only that the move went unnoticed. By reading, a backup whose slot fell while
the volume was on a shard that it had left out would be called a success, and refused at restore. So
would one begun just as a drain ended, which is why its slot is now never before its membership's.
Neither race was reproduced.

### The gap of 11 seconds

Restarting a node every 2.7 s on a starved machine had once [stopped writes for 11 s](backups.md).
Some gap is by design: the three acceptors come one after another, and if one has not caught up when
the next stops, there is no quorum. But the gap outlasted its cause. A witness drops what it is sent
and answers no ping. With no quorum answering, a proxy takes a vote to be as slow as it ever allows,
and repeats a slot after 1.65 s, then 3.3, 6.6 and 13.2. Meanwhile it tells the leader that it has
the slot in hand. In a script, all three acceptors were voting within 50 ms and the log stood for
1.65 s. The first three waits come to 11.55 s, so this is the likely cause, though the original run
left nothing to prove it by.

The fixed wait for a probe turned up in trying to repeat that run, at 10,000 operations a second,
with every process frozen again and again for a random time between spells of 20 ms. One run each:

| Frozen for up to | `patience_ms` | Build | Longest gap in writes |
| --- | --- | --- | --- |
| Never, at 20,000 a second | 100 | Before, release | 40 ms |
| 200 ms | 100 | Before, release | 2.9 s |
| 500 ms | 100 | Before, release | 45 s |
| 500 ms | 100 | Longer probes and prompt repeats, dev | 45 s |
| 500 ms | 500 | The same | 16 s |

So the fixes do not rescue a cluster in which every process stalls for several times its patience.
That was [traced later](slow-is-not-lost.md#when-every-process-keeps-freezing). No answer was wrong in any run.

### Changes to tests that it checked

- The test of a request routed by an old placement must now admit the partition before it retries. It
  looked for traces before that, and would have missed one kept for an awaited partition. It now
  looks afterwards.
- The test that drains a shard waits until every process has gone, where it had waited for `status` to
  fail. That is stricter.
- The script about the vote of a dead run still forbids the claim, and still requires a no-op in the slot.
- The fuzzed node's larger segments remove a timeout that real sizes cannot reach. The targets that
  damage files keep the small ones.
- Both tightenings of the simulator hold. A client that never learned of a new member at all would
  still be rescued by the last seed.

## A third review

It read the changes made since the second: kept answers, the bound on halves, full disks, images written
over spares, restoring on several threads, the quick `stat`, and replies that leave before their round
ends. It found no way to a wrong answer, a lost write, a command that runs twice or a torn checkpoint.
Each test below failed before its fix.

| What happened | Why | What changed | Test |
| --- | --- | --- | --- |
| **Restoring an image could panic,** where it should be refused and copied afresh. It takes damage that the checksums miss. | Restoring on several threads made each directory before its name was checked. Another change had just given that name's length one byte. | The name is checked first. | `a_directory_whose_name_is_too_long_is_refused` |
| **A client could sleep for a second as an outage ended.** | See below. | Refusals for load are counted apart. | `the_first_refusal_for_load_after_an_outage_is_rested_like_any_first` |
| **A quiet cluster would take half an hour to free a gigabyte of trimmed votes.** | They were freed quickly when idle, and 1 MiB every 32 batches otherwise. But the leader's 20 ticks a second are batches. | Each tick frees 1 MiB. | `a_trimmed_log_is_freed_soon_in_a_quiet_cluster_though_its_leader_keeps_ticking` |

By reading alone: the allocator's option was set on the ground that no other thread had started, but the
one that watches the launcher had. That now starts afterwards.

### The slow return from full disks

Writes had once resumed 130 ms after there was room, and later took 561 and 857 ms. The suspect was the
change that keeps reads going. But on quiet cores that code took 63 and 147 ms.

On busy cores, draining what has queued looks like overload for a moment. A client rests twice as long
after each refusal, and for longer if it is for load, but it kept one count for all. So a dozen
`Unavailable`s and then one `Overloaded` earned the longest rest, of 0.5 to 1 s. That fault is older than
the suspect. Four episodes each way, at 150,000 a second on 14 busy cores, with a line logged for each
such refusal:

| Counts | With such a refusal | Without |
| --- | --- | --- |
| One | 650, 834 and 945 ms | 135 ms |
| Begun afresh at the overload | 71, 202 and 361 ms | 332 ms |

With the counts apart, the whole drill took 122 and 249 ms at 200,000 a second on the same busy cores.

### Changes to tests that it checked

- **Weaker, and mended:** the tests of the threaded executor had all been set never to send a reply early.
  Only the one that depends on it is now, and a new one checks early replies with three rounds in flight.
- **Weaker, and mended:** the gateway's random requests, after a first run had got `unknown`, were no longer
  damaged if they had an identity. They are again, unless the damage makes it another identity. The cause
  was indeed the test's: with identities reused on purpose, 60,000 calls got `unknown` 150 times, each for a
  reused one. What such a write gets now has a test, and a message that names the cause.
- **Stricter:** the outside check's expectation for gaps in a session's numbers, the script of reads with full
  disks, the share of renames that change directory, and asking every query in two ways.
- **As strict:** the later image format, the room that a write takes, building a tree, the search for a
  rate, and the replica's full disk, which now has no room at all (with the old capacity it freed two
  spent segments, and rightly saved three more slots). The client's test of floors now covers
  the gateway's way of numbering, and two new tests cover the other.
- **As strict up to epoch 500:** the simulator. A run that gets that far has no more changes of membership,
  but every other fault and every check. It had no verdict before.

One test failed meanwhile, because a port was still taken when its cluster was started again. It took a
process for gone once its first thread was. In a small experiment the port was still taken at that point
30 times in 40, and never once the last thread had gone, which the tests now wait for.

## A fourth review

It read the changes that brought look-ahead over whole rounds, shortcuts through a peer's journal, kept
segments and fewer elections, and found no way to a wrong answer. The simulator's logs are too short for a
shortcut, so it also ran 6,000 seeds with one taken at 4 slots behind, in stretches of 600 bytes. All passed.

- **A bug:** the feed's question and answer had changed, and replicas had a new question, under the same wire
  version. Two builds would have met and then misread each other. It is now 2, and the guide says how to cross one.
- **A bug:** the program that makes the fuzzers' first inputs no longer compiled. It is outside the workspace,
  so no check builds it.
- **Narrower, and mended:** the script that replaced a named seed restarted a copy only before any file had
  arrived. A second script does it halfway. That takes 64 clients: with 4, the whole checkpoint is asked for at once.
- **Stricter:** the outside check's rules for leases, and the load generator's for refused writes.
- **As strict:** the script of lapsed sessions, the soak, and the outside check's watcher. Against a stand-in
  whose resumed watches skipped a change, repeated one or hung, it caught all three. It no longer resumes from
  more than 8 MiB back, which the old one did only by being slow.
- **Looser in its number, with the promise:** the full shard's bound on memory went from 365 to 448 MiB after it
  failed. The default limit changed with it, so it still shows that a replica fits the machine on which 256 MiB is
  the default, now one of 512. Nothing tries the tightest case, a machine of 853 MiB, which also has 256 to spare.

## A review of the fixes for settings and tenants

**A backup of 0.1.0 was replayed with the wrong TTL.** It holds the `cluster.toml` of whoever took it, and
our comment said that this was the replicas'. With 2 s in the copy and 90 s on the nodes, three acknowledged
files were missing and the restore exited with 0. Our samples were all taken with the nodes' own file.
The true value is nowhere in the backup. Always asking for it would be safest, but would teach operators to
type the default without looking. So a restore stops only if the TTL refuses a write, under a session whose
end the replay itself worked out. A TTL that is too long still cannot be detected. New backups record a
replica's state hash, which catches any such difference up to about half a second before the backup's slot.

**The limit on the bytes of stored results stopped a session for good.** A client without a floor frees
nothing until it has 1,024 results, and with results of 8 KiB the limit of 4 MiB came at the 513th. The test
of that limit used only a client with a floor. Evicting by bytes would have broken the promise of the newest
1,024 answers, so the limit does not apply to such a client. Its tenant's budget bounds it.

**A journal of 0.1.0 was replayed under today's limits.** We then read every change to execution since that
release, and `execution/src/release_0_1` lists the differences. Beside the byte limit there was one that we
had argued away: we had made the session table larger so that a replay would refuse nothing. But a replay
that grants the sessions which 0.1.0 refused fills the tenant's share with them, and may then refuse one that
0.1.0 granted. The replay now follows the old table exactly, down to the order of its expiry queue.

**Lowering the TTL shut a connection out of opening sessions,** because its debt was kept as a time at the
old price. The same limit held a gateway to 182 sessions a second for each name. A fixed rate alone would
let one runaway connection fill its tenant's share in 19 s, and without TLS that is everybody's. So opens and
closes each have a fixed rate, and only their difference is limited by the TTL. Through one gateway, 256
callers that each opened a session, created a file and closed it did so 14,300 times a second, on 32 cores
with a load average near 30. The higher rate failed an older test: admitted opens earned their tenant a higher
rate of reading, which a flood spent on refused ones. Broadcast records now earn nothing.

**The upgrade steps did not work from 0.1.0,** whose folders are refused. The guide now goes through a backup.

**A replica of an earlier log served beside a log that had begun again,** after all acceptors had lost their
disks, and reads gave two different answers. [The log now has an identity](log-identity.md).

**A change of membership that had been made was reported as definitely refused.** A leader that was cut off
compared its change with whatever membership it learned next, even two epochs later, when another operator had
undone it. The command would then make it again. Only the change's own epoch now gives a definite answer. The
simulator had ignored the answers to its operator, and now checks that no refused change is in the log. That
found the bug in 1 seed of 3,000 before the fix. Planted again later, it passed 2,000, so the script is its guard.

**One node that could send but not receive blocked every election.** This came from our own fix for revived
grids: word of a later epoch keeps an acceptor out of elections, and the deaf node never got the request for
its membership. Letting that word lapse sooner would have broken the guarantee again. Pushing the membership to
every peer, as the review suggested, would never end for peers that have no reason to reply. So it is pushed only
to the acceptors and leaders that a node is sending to, and they acknowledge it.

**Three faults in commands.** `shard cancel` succeeded when the move had finished, and a retry could cancel a
later move. A `host --format` that failed at a machine's second acceptor could never be repeated. And the help
of `member` said that an interrupted change had been made or not, although the leader may make it later.

**Found on the way, by the simulator: backpressure was blind on a slow log.** These fixes shifted its
schedules, and one seed of 2,000 stopped making progress. Its only proxy leader took 52 ms a slot. A lock
queue moves at most once a slot, and any gap of over 50 ms counted as a lull, so replicas reported no backlog
while the queue grew to 7.5 s. A lull is now three times the last gap, up to four timeouts. With that rule
switched on only once the queue had passed 2 s, so that the run was the same until then, the queue peaked at
4.4 s and drained.

**Renames grew a stopped volume to 624 MiB under a limit of 64.** It refused new names, but not longer ones. It now
refuses [whatever makes it larger](out-of-memory.md#what-a-stopped-partition-refuses), and a test of random operations
measures it after each. One older test changed with that: it had asserted that a full volume grants a lease.

**Deleting directories gave no memory back.** The fix above counted their places for good, and two tests that noticed
were loosened. The table is now [compacted](out-of-memory.md#deleted-directories), and the tests are as they were.

**A quiet volume waited up to three rounds behind its own tenant's flood of reads.** Before the read budget it was
answered in the same round, and the test had been relaxed with the change. Such reads now have a reserve of an eighth
of the budget. Giving each volume a budget of its own would let a tenant multiply it by spreading its flood.

## A review of the hostile-tenant drill

It attacked with requests that are too cheap to be held to a rate, and watched tenants that the drill did not.

- **2,000 cross-partition transactions a second throttled every busy tenant of the shard,** since their
  queue counted as the shard's backlog. The drill's quiet tenant was too light to be throttled.
- **The same rate of changes to one volume stopped everybody from creating volumes,** since the root partition
  had one queue with no shares. [Sharing transactions between tenants](sharing-transactions.md) has both fixes.
- **A caller without a floor stayed over its budget for as long as it retried,** since each refused write
  renewed the session that held its results. A refused write now renews only if its floor gives some up. So
  the session expires, which is what the documents had meant by waiting. Letting such a write through when it only
  replaces a result would be kinder, but batchers cannot see that, and the new result may be larger.
- **Such a caller's results took nearly twice the memory that they needed,** since storing the 1,025th before
  forgetting one doubled the allocation.

## A search for ways to get stuck

A review of the fixes for memory, timers and imports tried to make a healthy cluster stop making progress.

- **The log was never trimmed** when replicas had a much larger `patience_ms` than the leader, and **no replica could be
  removed** when the leader's was very small. See [timers of two nodes](timers.md#timers-of-two-nodes).
- **One volume's imports starved the others',** though they added nothing. See
  [sharing the rate](out-of-memory.md#sharing-the-rate-of-bulk-commands).
- **`import` lost directories' modes and owners without a word,** and one sparse file made it drop all later files. See
  [the two losses](importing-hostile-names.md#two-losses-that-a-second-review-found).

**Imports into a moving volume were never held back.** They are broadcast, and the limit on bulk commands saw only a
shard's own records. All of a burst of 12.5 MiB ran where 4 should have. The old and the new shard must refuse the same
commands, and neither sees the other's load, so moving volumes now have a limiter of their own that every shard keeps.

## A review of the log's identity and of restores

**The log's ID could stop every healthy replica.** A leader finds a lone vote for the first slot and orders a
proxy to recover it. The order is delayed, and a higher ballot that never saw the vote has another value chosen.
The proxy then answered "chosen", meaning only that the slot was committed. The leader took its own guess at the
ID as confirmed and announced it, and the replicas stopped as being of another log. The proxy's answer is now a
message of its own, and carries the true ID. We also considered having the proxy ignore orders below the highest
ballot that it has seen. But progress can reach it through a lower ballot, so that would need a longer argument.
The simulator checks IDs and had not found this, since it takes three ballots on a cluster's very first slot. A
script in `log_identity.rs` guards it.

**The same answer let a leader announce a change of membership that was never chosen.** This one was older than
the ID. If the lone vote was for a change, "chosen" made the deposed leader announce the new epoch, although the
slot held a no-op and the old epoch had acknowledged writes after it. By the protocol's rules those are void. In
our script, which changed only a setting, the replicas kept them. We did not try a change of grid, where the new
acceptors would not have had them. An epoch never commits its own last slot, so a leader that hears of it now
steps down. Both faults came from one message with two meanings: "your value was chosen" and "some value was".

**Backpressure was still blind if a slow log delivered its slots in bursts.** The short gap inside a burst
replaced the long one, so the next long gap was a lull again. The longest gap now fades with time. This was
shown in a unit test, and not on a cluster.

**A host without a replica was formatted from a damaged backup,** and reported success, because only a replica's
restore verified the parts. Every host now does, at the price of reading the backup once. And a folder that
could not be listed was taken for an empty one.

## A second review by a hostile tenant

It attacked the fixes above, and the surfaces that the first review had left out.

- **Cancelled calls took a gateway to 1,069 MiB, against a bound of 640.** Cancelling gave back a call's memory and
  its place, but the client library keeps a request until it is answered or times out. With the cluster slow or down,
  that is up to 8,192 requests of 256 KiB for each name. A cancelled call now runs to its end, and stays charged.
- **An innocent change to a volume could lock `/` behind another tenant's renames.** The limit counted only the
  sender's own transactions, but tenants meet in a partition if they share a volume or their volumes' names collide.
  Behind 1,000 renames, a third tenant waited 1,002 trips through the log. The change is now refused while any tenant
  with a backlog has a transaction in its partition. The price is that such a neighbour can delay changes to that volume.
- **96 idle sockets delayed a node's health check by 15 s,** since each held one of the HTTP port's 32 places for 5 s.
  While all are taken, a caller now has 20 ms to send its request.
- **The test that floods the table of undecided transactions could not see places leak.** It counted batches of
  resent votes, and those are capped. It passed with a table that never freed a committed transaction. It now counts the votes.

Opening and closing sessions over 32 connections for each attacker, and storing results through 8 batchers, each for
5 s, left every node far below its memory bound and failed no request of the quiet tenant.

## A third review of memory

**A volume that grew while it was moving took the new shard far past its limit.** Only the old shard could stop it. With
a move left under way and a limit of 256 MiB, an import took the new shard's state to 420 MiB and its processes to 391,
against a bound of 384. Every other volume there, even an empty one, answered `no_space`. The new shard now counts a
volume that it has copied among its own, and a stop by either shard applies on both. Every shard has all the reports,
so they still decide alike. What a volume gains between the plan and the copy is still limited only by the old shard.

**`volume move` judged by sizes that were up to two seconds old,** and so moved a volume that had just filled one shard
onto another that had just filled. A drain and a rebalance already waited for a fresh weighing. A single move now does
too, unless both shards together are so small that no weighing could refuse it.

The review found nothing in the compaction of directories, in the agreement of the bulk limiters, or with `patience_ms` at 10 and
90 while acceptors' disks filled.

## A third review by a hostile tenant

It attacked the second review's fixes, and found that two were incomplete. By reading, it found no way to a wrong
answer, and no sequence number, floor, width, position or tag that crashes a node or a gateway.

- **Calls that had finished took a gateway to 1,129 MiB, against a bound of 640.** The client library stores requests
  end to end in chunks, and frees a chunk when all of it has finished. So a slow request of a few bytes held the 250 KiB
  that came after it, though that call had timed out and was no longer charged. A large request now has a chunk to
  itself, and the same attack reaches 136 MiB.
- **A backlog still reached `/` through a second tenant.** That tenant had one rename waiting behind the backlog, and
  then changed the rename's other volume. A third tenant waited 1,003 trips through the log. A transaction that queues
  behind a tenant with a backlog now counts as backlogged itself. Two tenants can keep each other so, but only while their
  transactions in shared partitions overlap without a break. Following the chain of waits for each change would be exact,
  but its cost would be the attacker's to choose.

Two suspicions came to little. Numbering writes so that each result goes into the middle of 16,000 stored ones halved
the attacker's own throughput, and did the quiet tenant no more harm than writes in order. And while a node was frozen,
96 callers of `/cluster` delayed another node's health check by 1 s, which is how long its survey took. We left that.

## A review of "some value was chosen"

It read every place where a role concludes from a committed slot, a `Chosen` or a trim point which value a slot
holds, and found no further fault within one log.

**The simulator had missed both faults of that kind.** They need three ballots on one slot and a message that outlives
an election. It also never compared a node's membership with the chosen one. It now does so for each membership that is
adopted or sent, and checks the log's ID and the committed slot in what leaders and proxies send. One seed in four also
has the fault in `sim/src/stranding.rs`, which leaves a proposal with one acceptor and holds the order to recover it.

| Planted bug | Seeds of 10,000 that fail | Of the first 2,000 |
| --- | --- | --- |
| `lost-change-announced` | 40 | 9 |
| `log-named-after-lost-vote` | 15 | 4 |

Checking only messages caught the second in 1 seed of 2,000, even with the fault in every seed, since a deposed leader
seldom speaks. So the leader's own belief is checked as soon as a proxy has answered it.

**A replica's folder that could not be listed was taken for one with no journal,** so an acceptor beside it could be
formatted a second time. That is now a refusal. A folder whose identity file cannot be read is still passed over,
since it may be another cluster's or another user's.

**A proxy that outlives its log makes the next log's acceptors trim.** Progress is now
[kept to one log](log-identity.md#progress-belongs-to-one-log).

The replay check was also run on a journal with a gap, and with a power cut at each step of the checkpoint that closes
the gap. It still covers the slots before the gap, and refused no sound disk.

## A fourth review by a hostile tenant

It attacked [the rules that tell a heavy tenant from a flood](heavy-or-flooding.md).

**A flood with no backlog passed for a light tenant in every other window, and was never limited.** A tenant was light if
little of its work had been admitted in the last 25 ms, and admission control refuses a light tenant only when it refuses
everybody. So a window of refusals earned the flood a window in which all was admitted, and also cleared its count of
overloaded windows. A pause did the same. In a script with a replica 150 ms behind, 250,000 of 500,000 writes were admitted.
Nothing then keeps the queue below 200 ms, where quiet tenants are refused too. It was not tried on real processes.

A tenant now stays heavy, and keeps its count, until the overload that it added to has ended. We also considered
counting every window of that overload against it. But then a failover would limit each honest tenant that had been busy.

Two things were seen by reading, and left:

- A write is priced by the width that its sender claims, up to 2 µs a byte. So wide writes earn an allowance cheaply, and
  it can be spent on a backlog or on pings. The rule about overloads and the bound on a round still apply.
- The read budget can refuse a tenant that is alone, where the previous release did not. Deferred reads are refused after
  `patience_ms`, or when their queue is full, and batchers do not count them as backlog. That may explain 9,470 refusals
  in one run at 2.8 million operations a second, but the run did not show which limit they met.

## An attack on real processes, after the tree was spread

It repeated each earlier fault with variations, and then tried the newest fixes.

**One tenant took a replica from 26 MiB to 3.9 GiB, under a limit of 64 MiB, and stalled its shard.** It sent 32 writes of
200 KB at a time, each naming 1,024 partitions, and small ones then took it to 4.8 GiB. Every participant keeps its own copy of the command and of every vote, so
even four small writes at a time reached 293 MiB, at under two a second. The batcher did price such a write, but a price
limits only a tenant that is flooding while another is active, and a few requests a second are no flood. Each lock queue was
within its own bound. The hostile tenant of the drill sends only true routes, and was written when a false one was denied.

The batcher now works out a transaction's memory on its busiest shard, refuses one of over 32 MiB, and admits 16 MiB a second
from each tenant. The worst that it still admits, 690 participants or 150 with 200 KB, peaked at 67 MiB. We did not lower the
limit of 1,024, because a rename between two fully spread volumes needs 960. Sharing one copy between the participants on a
lane would remove the square from the memory, but not from the work, and it changes the snapshots.

**`backup --from-replicas` could not copy a replica that had stopped during a checkpoint,** even with `--uneven`, whose error
then advised `--uneven`. One such replica also spoiled the backup if a whole one was running beside it. Snapshots are taken
from memory, so one can be ahead of the journal. It happened in one of four power cuts under load. The tests had always let
the replicas come to rest first. Each replica now counts for the range of slots that it can be restored to, and an uneven
backup accepts later snapshots and begins the new log after them.

Two things were reproduced and left, and the documents now state them:

- Misrouted writes to all 65,536 partitions took a replica from 26 to 110 MiB, and to 119 MiB after a restart, while it
  reported 78 KiB of state. An empty partition is never dropped. Dropping one must also remove its older snapshot from the
  disk, and counting it as state would let one tenant stop the others' volumes for good. [Since mended](mending-open-findings.md).
- An uneven backup can hold half of the creation or deletion of a volume.

## A review of the short path, slow machines and sidecars

The short path was read against every way of losing or changing a vote, and no wrong answer was found. Its acceptors
vote through the same function as before, its replicas count by the proxy's rule, and a payload's name has one content.
Nothing was found in hedged reads, second answers or the confirmation of sessions either. These five were reproduced:

| What happened | Why | What changed | Test |
| --- | --- | --- | --- |
| A standby that could not reach the acceptors made a healthy leader resign, again and again, for half a second or more each time | Standbys are compared by their delays to the proxy leaders, and the leader stepped down as it sent the invitation | It leads until the standby's ballot fences it | `a_leader_does_not_give_way_to_a_calmer_standby_that_cannot_be_elected`, and the next |
| After a lossy spell, a leader's first slot waited over 3 s while every acceptor answered. Two seeds in 108,000 | A round's wait was reckoned from a silence of 90 ms, and multiplied by its backoff. [The earlier fix](keeping-logs-apart.md) covered only acceptors that had counted as down | Every pong may shorten the wait | `a_round_does_not_wait_for_seconds_because_the_acceptors_were_briefly_silent` |
| A node left the only log. Three seeds | One acceptor had missed the first slot, and another was formatted a second time. An election would have found that out, but the inquiry did not ask | Its answers carry the disks' history | `a_second_format_and_an_acceptor_that_missed_the_first_slot_make_no_node_leave_the_log` |
| The same, in one more seed | An inquiry joined answers that were a second apart, from acceptors that were never blank together | It forgets its answers each time that it asks | `acceptors_that_were_in_no_log_at_different_times_make_no_node_leave_the_log` |
| A sidecar could drop TLS for a connection that went through another user's relay | It compared user IDs as numbers. A client in a user namespace was told 0 for a listener whose ID on the host was 1234 | The client also names its namespace | `a_sidecar_drops_tls_only_for_a_client_that_is_connected_to_it_directly` |

Leaving a log is as safe as a restart, so those two cost only time. A fifth seed that left the log was the oracle's fault. The node had been
cut off while the whole first grid was retired and its disks were emptied, which it cannot tell from a log that begins again.
The oracle now excuses that case. The relay was shown in two halves, the kernel's answer and the sidecar's verdict, and not end to end.

**A grid could be stuck for good after a change of membership.** Fresh seeds then found this, at seed 3,000,643. A new acceptor's
empty disk becomes whole when the entry names the run that copied votes onto it. The acceptor restarted, copied again for a late order, and
so overwrote that name. After one more restart its disk counted as lost, and with a write quorum of lost disks no leader could be
elected. No vote was lost. Such a disk now keeps its first name, and the entry gives the run that finished the copy among its known runs.
Keeping every name on disk would have been plainer, but changes the vote log's format.

That search ran 9,000 seeds before this fix and 14,500 after it, where 100,000 were planned. One more failed, and is the test's fault: in a world
whose log begins again, an acceptor with a patience of 500 ms rightly abstained from elections for 5 s, and the test allows 3 s. It is not yet mended.

The simulator had stopped running the relayed path by itself. Now 30% of its seeds do, 28% have the short path on every node,
and in the rest the nodes disagree.

## A last review of the newest changes

An independent review read the last changes before the release: shared votes, the back-off of repeats, freed partitions,
memory by volume, and the fixes above. It reproduced one wrong answer.

**A logged read could be answered from a later snapshot, if that snapshot was empty.** After a restart, a partition's snapshot may be
ahead of the slot that the replica is applying, and a logged read of it must then be refused. Since
[empty partitions are freed](mending-open-findings.md), an empty snapshot is installed as a small record, which that check did not look at.
So a partition that later migrated away answered as if it had already been empty at the read's position. It was shown on one lane, and not on
real processes, where the client must still be waiting when the replica has restarted. Ordinary reads are safe, since they wait until no
snapshot is ahead. The check now looks at freed partitions too.

Nothing else was found. For shared votes, 400 random runs had three transactions of 3 to 29 participants, on two shards of one to three lanes.
Votes were lost, repeated, reordered and combined, participants were reloaded from snapshots, and one migrated meanwhile. All participants
committed at the same position. That search used a scripted state machine and was not kept. The namespace's summary of votes, and the other
changes, were only read.

The review also judged the tests whose expectations had changed. It found two gaps:

- The simulator's excuse for leaving the log was wider than the one case above. It took three more reviews to narrow it. A node is now
  excused only if it knows no other grid, and follows the answers to one inquiry from an election quorum of retired, replaced disks.
- The tests of the planner's pace are told each shard's health. None pins the backlogs at which a shard counts as behind.

## Seen and left

- A proxy looks through its whole queue to tell whether a batch is a repeat. That is quadratic during
  an outage, until batchers start refusing after a second. It was not measured.
- A partition keeps each half until it is seen in the log, with no fixed bound. They pile up only
  while no replica of the shard can reach any proxy and commands for two partitions still arrive.
  None can be dropped, because the other side is waiting for it. [Since bounded](partitions-and-halves.md).
- Many connections together can still fill the table of sessions. There is no quota for a principal.
  [Since bounded](what-tenants-hold.md).
- A client that asks for all the long answers it may, round after round, can still fill the link from a
  replica to its unbatcher. Other clients' answers are then dropped, and they ask again. [Since bounded](read-budget.md).
- A damaged replica keeps its journal while it copies a peer's images, but not if it restarts before the copy
  ends or its disk fills. It then needs the peer's journal too.
