# flow-promise-is-not-kept (open)

**How it showed.** Of the seeds from 0 to 399 of `gridlog-sim --service`, 48 missed some part of [the promise](../../docs/guarantees.md#under-load).
In 35 of those the log was the narrowest resource. No oracle was loosened.

## Causes that are mended

| Cause | Fix | Test |
| --- | --- | --- |
| A proxy leader reported its queue for the acceptors' disks as its own delay. Batchers turned to the spare, which waited for the same disks. One window then starved the other, and moved batches were logged twice | The queue is left out of the delay while the disks explain it | `batches_that_queue_for_the_disks_stay_with_their_proxy` |
| A small round that had waited behind another proxy's work passed for the time of a round without a queue. So the horizon grew with the queue that it caused | A round counts only if the whole log did little meanwhile | `a_small_round_that_waits_for_other_proxies_work_does_not_lengthen_the_horizon` |
| Columns took turns by their pings, which show a queue late or never. So they were swamped and idle by turns | While values queue, the next goes to the fit column with the fewest bytes in voting | `a_column_that_has_a_queue_of_values_gets_no_more_while_another_has_none` |
| A shard's window was widened by the log's latency for reads too, which then queued at the replicas for that long | It is widened by the writes' share | `a_slow_log_does_not_widen_the_window_of_a_tenant_that_only_reads` |
| A tenant's excess waited now for the log and now for a shard. Each queue needed a second of its own to count as overloaded | A write is refused by an overload of either | `writes_do_not_queue_for_another_second_when_their_overload_moves_from_the_shard_to_the_log` |
| A session sent a request again after 200 ms, which under load is sooner than its slowest answers come | It also waits for twice its slowest recent answer | `the_slowest_answers_of_a_busy_cluster_are_not_sent_again_but_a_later_loss_soon_is` |
| A refused session paused its reads and writes, but never its transactions. In an overload those crowded out the cheaper requests | Transactions pause too, by the shards that they need | `a_refused_transaction_pauses_transactions_on_the_same_shards_and_nothing_else` |
| A session gave a wide write more time, but not a long one. On thin links its copies kept the log full, in 2 of 120 seeds of `--lasting` with large writes | It waits 100 ms more for each 16 KiB. None of 240 seeds then failed | `a_long_write_is_given_time_in_proportion_to_its_size` |
| Two proxy leaders whose links were full were swamped and idle by turns, as the columns had been | While batches queue at a proxy, the next goes to the one that has the fewest bytes of them | `proxies_whose_links_are_full_are_kept_evenly_busy` |
| A batch could be most of a tenant's window, and a slot was half of a proxy's. Too few were under way to keep two columns busy, and all later slots waited for a large one | A batch is at most two quanta of work, and not eight. A slot is a quarter of the window | `a_burst_is_cut_into_enough_batches_and_slots_to_keep_several_columns_busy` |
| Transactions' votes waited behind the whole queue at a proxy, and their locks were held meanwhile | Small batches of votes go first. Letting large ones do so too delayed other tenants | `a_replicas_small_votes_overtake_the_queue_at_a_proxy_and_its_large_ones_do_not` |

## What is left

| Seeds that miss | Before | With the first seven fixes | With eight |
| --- | --: | --: | --: |
| Of those from 0 to 399 | 48 | 45 | 16 |
| Among them, where the log is narrowest | 35 | 18 | 13 |
| Where the batchers are | 5 | 24 | 1 |
| The quiet tenant has requests refused | 10 | 4 | 3 |

The fixes were found on the seeds below 800. Of 600 fresh seeds, 50 missed with the first seven fixes, three of them for their goodput.

The rise to 24 came from the first fix for [uneven-way-shrinks-the-window](uneven-way-shrinks-the-window.md), which was made meanwhile. It ended when batchers began to say how long a ping has waited there.

The last three fixes help only together, which is why each had been tried alone and dropped. They were found on other seeds than these:

| Of the seeds from 3000 to 3499, the 177 in which the log is narrowest | Without them | With them |
| --- | --: | --: |
| Miss the promise | 31 | 16 |
| Of those, because a lone tenant cannot use the cluster | 10 | 1 |
| Or for an overload's goodput or latency | 4 | 0 |
| Capacity in requests a second, as a geometric mean | 4,211 | 4,531 |

Of 400 fresh seeds of every kind, from 700000 on, 35 missed without them and 20 with them. Of those 20, 15 are a quiet tenant beside a flood.

On real processes, with two proxy leaders held to 50 Mbit/s each and an overload of renames between volumes, three alternating runs gave 3,263, 3,696 and 3,866 writes a second without
them. With them, as first written, they gave 3,434, 4,572 and 3,554. The machine was busy, so that shows no harm, and does not show a gain.

No fix was kept for these other causes, which were found in the traces of a few seeds each:

- **Sessions leave a busy batcher together.** The ping on a new connection does not wait behind requests, so any other batcher seems quicker, and the first stands idle for 300 ms.
- **Reads that wait for their watermark count as finished,** so they pile up at a replica while the log is slow. Counting them removed most misses of the overload's latency.
  We did not keep that, since it could close the window of every read on disks whose syncs take seconds. Beside the last three fixes it no longer helped.
- **Beside a flood of large renames,** a quiet tenant waits up to five times as long as beside an honest tenant.

Less headroom in the log's horizon made fewer seeds miss, but that was chosen on real disks, which the simulator does not imitate.

## Floods that were not recognised

Of the 17 misses in the seeds from 10000 to 10399, 14 were a quiet tenant beside a flood. In the traces, the log had often not taken the flood for one, and so had kept its long queue.

| Cause | Fix | Test |
| --- | --- | --- |
| After a second, refused clients pause, and most of the flood never reaches a batcher. The rest was under three times the capacity | A flood that has outlasted a probe and filled the resource stays one until its excess is under the capacity | `a_flood_stays_one_while_its_clients_pause_and_a_mere_overload_never_becomes_one` |
| A write's excess was reported only to the resource in whose queue it waited. That was often a shard, while the log was full | It is reported to each of its resources that has no room | `a_flood_that_waits_for_a_shard_is_reported_to_the_log_too_if_that_is_full` |
| The capacity was the highest rate of about the last 10 s, which could be well over twice the present one | While the queue is long, an older measurement fades in half a second | `a_flood_is_recognised_although_the_resource_was_far_quicker_a_moment_ago` |
| Only the proxy leader that got a large vote was told its cost, and batchers could obey another's grant | All are told | `a_large_vote_is_submitted_at_once_and_charged_to_its_tenant` |

Without the first, the other three gained nothing. As first written it lacked both of its conditions, and kept an honest tenant cut on a machine with a hidden delay, which two existing tests showed.

| Misses in the seeds from 900000 to 900399, on which nothing was tuned | Before | After |
| --- | --: | --: |
| A quiet tenant has requests refused | 6 | 0 |
| It waits too long | 10 | 6 |
| Service is not normal 2 s after a trigger | 6 | 4 |
| An overload's goodput or latency | 3 | 3 |
| A lone tenant cannot use the cluster | 2 | 2 |
| All | 27 | 15 |

A quiet tenant was still refused in one of the 120 seeds with a flood that the fixes were tuned on. The waits that we traced are beside floods of large renames, whose votes reach the log long after their commands have left the window.
The slow recoveries that we traced were mostly where the batchers are narrowest. Nothing was changed for either, and these fixes were not measured on real processes.

**Cost.** A tenant that has flooded is cut for as long as it overloads the resource. A round with large votes sends a small message to every proxy leader.

## The rare collapses

[Six of 100,000 seeds](../simulating-service.md#how-many-seeds-pass) once lost over half of their load in a second under test. The oracles did not look at what followed.
- **One kind did last for good.** Large votes were sent again and again on a link that was still sending the first copy. That was [one-large-batch-stops-the-log](one-large-batch-stops-the-log.md), which is fixed.
- **In five of the six,** the log was narrowest, and a flood renamed the same files as the quiet tenant. A trip through the log then takes hundreds of milliseconds, and so the lock queues refuse both tenants.
  The oracle of fairness now goes on after the flood, and demands of every seed that no request fails from 2 s later. We ran 630 fresh seeds of this kind, which is one seed in 60.
  All of them recovered. None lost half of its load during the flood, and the worst lost 38% for a second. That is too few seeds to show that none ever loses half, and what is left is part of this bug.
- **In the sixth,** long pages piled up at the replicas after a burst. It was not looked for again. The oracle of recovery would show it.

**Test.** `every_cluster_keeps_the_whole_promise_of_flow_control` is expected to fail. `nearly_every_cluster_keeps_the_promise_of_flow_control_and_none_collapses` must pass.
It demands the whole promise of 186 of 200 seeds, and of the rest that they answer two thirds of their load. It used to demand only half of the load of each.

**Cost.** For up to a second after a slow answer, a lost request is sent again after up to 600 ms, and not 200. A lost write of 256 KiB is sent again 1.6 s later.
A log that becomes slower under a heavy load is measured again only once its windows have shrunk. A column that is up to 25 ms slower than three times the best gets values while the others have a queue.
A full log has more and smaller slots, and spare proxy leaders get work while an active one has a queue. The effect on the highest rate was not measured.

## At 0.4.0

Ten of the test's 200 seeds miss. We replayed each for its workload, its narrowest resource and its trigger. None has stalling hosts, so the work on those could not mend them.

| Seeds | What they have | The cause above that fits |
| --- | --- | --- |
| 2, 24, 69, 77, 83 | Mostly renames, on full disks. A quiet tenant waits or is refused, an overload's p99 is 0.6 to 1.3 s, or the disks are only 92% busy | Votes reach the log after their commands have left the window, and lock queues refuse both tenants |
| 17 | A flood of large renames, with the batchers narrowest. The quiet tenant's p99 is 64 ms against 25 | The same late votes |
| 120 | A flood of long pages, with the batchers narrowest. 7% fail 2 s after it | The slow recoveries where batchers are narrowest |
| 43, 56, 65 | A move on full links, four lasting faults at once, and frozen acceptors after which there are 1.31 times the messages | None. We did not trace them |

The causes are matched by these signs, and were not proved by a fix. Six of the ten would need a window that counts a transaction until it is decided, which changes what a replica reports as finished.

**A busy planner is one more limit.** It never counts as a flood, so a light tenant beside it waits for a lone tenant's queue: 74 ms in the allocator's model, against 7 to 31 beside a tenant with the same load.
Up to a fifth of the capacity nothing is refused, which `a_light_tenant_is_served_in_full_beside_a_busy_planner_whichever_came_first` holds. As first written it had a tenant of 40%, and failed.
Behind that queue a new tenant's window grows too slowly for such a step, and 13% of its second second was refused. That needs a planner that offers five times the capacity. At the capacity itself nothing was refused,
and the real planner has at most twelve transfers in flight. So the allocator was left as it is. `a_tenant_of_two_fifths_is_served_in_full_when_it_begins_beside_a_busy_planner` has that load, and is expected to fail.

## The other limits of flow control

| [Limit](../../docs/internals/flow-control.md#where-it-falls-short) | Does it break the promise? |
| --- | --- |
| A flood keeps the machines busy. Transactions that wait for locks count as finished. A backlog at the log | Yes. They are this bug |
| When a flood begins, every batcher may send one request | Yes, with hundreds of batchers. That is [many-batchers-overdraw-a-window](many-batchers-overdraw-a-window.md) |
| A replica that is catching up serves nothing | Yes. That is [catching-up-delays-recovery](catching-up-delays-recovery.md) |
| A shard of gigabytes does not serve 2 s after all its replicas restart | Yes. The state is in memory, and no disk loads any size in 2 s |
| A tenant is not protected from itself | No. The promise is between tenants |
| Shares follow the price list | No. That defines a share |
| A client that does not read is cut off | No. That is how memory stays bounded, and no other client is affected |
| A new TLS connection is not charged to its tenant | No. Its tenant is unknown until the handshake has ended, so handshakes have one limit between them |
| No rate held for `rising-names` in `gridlog drill triggers` | No promise names a rate. The benchmark itself [held 400,000 a second](../figures-on-one-machine.md). The drill was not run again |
| A move under many renames causes an overload | No. The new boundary turns renames into transactions, which lowered the capacity from about 145,000 to 77,000 a second in an independent review. The excess was refused, and service was normal within a second of lowering the load |
| With 400 ms of delay there was hardly any service | Not any more. A new cluster takes about 20 s to give its first answer, and then answers every request that has the default timeout, [in 199 of 200 runs](distant-client-keeps-changing-batchers.md): `a_cluster_whose_messages_take_400_ms_answers_every_request_once_it_has_started` |
