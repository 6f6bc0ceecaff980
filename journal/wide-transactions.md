# Wide transactions, and the first whole drill

The rate for large votes and the charge for handshakes were replaced by [One design for flow control](one-flow-control.md).

## The problem

A rename with 448 participants [made](charging-for-votes.md) a quiet tenant's p99 29 to 96 times longer, and five other attacks missed
the aim of three times. The whole of `gridlog drill hostile-tenant` had not completed since those attacks were added.

A temporary build logged each round of a lane or an event loop that took over 0.4 ms of its thread's processor time. Unlike latency,
that means something on a busy machine. Such times below are from the development profile.

## Wide transactions

Four things grew with the square of the participants. Each vote was addressed to all of them and delivered to all. Each participant
stored every vote, and decoded them all twice.

| Option | Outcome |
| --- | --- |
| A higher price | Built earlier. It makes the stall rare but not short |
| Reject a false route before any vote | Not built. The attack's route is true, since 448 partitions do hold the directory |
| Submit the votes slowly | Not built. Honest renames would wait, and the commit would still be one long step |
| Add the votes up before they are logged | Not built. A repeat may overlap an earlier sum, and some facts depend on who voted |
| **Log them together, and share them in a lane** | Chosen |

A replica puts a transaction's small first votes in one record, and sends one abort where it sent hundreds. The first participant in a
lane to get a record makes the next list of votes, and the others take a reference to it. The state machine summarizes that list once.
A participant that came from a snapshot shares nothing and reaches the same result, so the batchers' limits still assume the square.
Such a transaction took a replica about 200 ms, and now the longest round of a lane takes 2.5 ms.

That uncovered a second cause, which we had not guessed: **batchers' rounds of up to 20 ms, spent on refusing.** A refused request paid for
its bytes, but not for decoding, sorting and locating its partitions. Each named partition is now charged, which serves `logged-reads` too.

## The other changes

| Attack | Evidence | Change |
| --- | --- | --- |
| `rehoming-renames` | Commits of 33 to 38 ms, three of them in the first 350 ms, since each replica had a burst of its own | Replicas charge for the votes that they see in the log, so a shard has one rate. A vote states its work for each row, so by that price the largest tree moves every 2.3 s. The new home inserts each row once |
| `oversized-renames` | Rounds of 2 to 5 ms, with 64 KB of padding in each vote | The vote states its work, and has no padding |
| `unread-answers` | Hundreds of rounds of 0.5 to 2 ms at batchers and unbatchers | A tenant that leaves answers unread pays for its handshakes. Charging every limited tenant would slow honest clients after a failover |
| `misrouted-writes` | Rounds of 5 to 8 ms, as thousands of empty partitions were made and visited | None here, since empty partitions are now charged and freed. We wrote a price for a partition's first use and dropped it, because it only delays the attack |

These were measured only together, and with all other changes since the last entry.

## Why the drill's own writes were refused

We had blamed the earlier attackers' sessions, wrongly. Two of the clients that record a history number their own writes, and never closed
their sessions. They keep moving to new volumes, so every result stayed. At the first refusal they had made about 76,000 writes, and they share the
operator's certificate with the drill. The cluster was keeping to its [documented share](../docs/guarantees.md). Those clients now close a session
after 4,096 writes, and the retry is gone. The whole drill has since completed in four runs of four.

## Figures

Three runs of the whole of `gridlog drill hostile-tenant --seconds 2`, in a release build on a 32-core virtual machine. Each figure is how many
times longer the p99 became. The host withheld 105, 12 and 16 seconds of processor time, of about 1,700.

| Attack | Three runs | Attack | Three runs |
| --- | --- | --- | --- |
| membership | 1.1, 1.2, 1.2 | feed-pages | 1.4, 1.4, 2.3 |
| hello | 1.3, 1.3, 1.4 | spread-watches | 2.0, 1.9, 1.5 |
| denied-orders | 0.9, 1.2, 1.0 | route-queries | 1.5, 1.7, 1.4 |
| denied-reads | 1.2, 1.5, 1.3 | logged-reads | 1.8, 1.7, 1.3 |
| attach | 1.2, 1.3, 1.3 | counts | 1.8, 1.3, 1.4 |
| tiny-frames | 1.1, 1.5, 1.6 | wide-transactions | 1.2, 1.3, 1.3 |
| unfinished-frames | 1.3, 1.2, 1.1 | carried-renames | 2.1, 2.9, 2.0 |
| handshakes | 1.9, 1.7, 1.2 | split-renames | 1.5, 1.8, 1.8 |
| stats | 1.7, 1.2, 1.1 | rehoming-renames | 1.9, 3.0, **3.3** |
| deep-paths | 0.8, 1.4, 1.1 | oversized-renames | 1.4, 2.1, 1.6 |
| short-lists | 1.5, 1.6, 1.5 | numbered-writes | 1.3, 2.0, 1.6 |
| long-lists | 1.7, 1.3, 1.3 | forced-splits | 2.2, 2.2, 1.5 |
| unread-answers | 2.0, 2.2, 2.0 | renewals | 1.6, 1.6, 1.0 |
| writes | 1.3, 1.4, **3.8** | session-churn | **5.2**, **6.8**, **9.6** |
| deep-writes | 1.2, 1.5, 1.4 | stored-results | 1.4, 1.2, 1.4 |
| large-writes | 2.2, 1.6, 1.6 | sessions | 1.4, 1.3, 1.6 |
| cross-volume | 1.9, 1.7, 1.8 | fill | **7.8**, **7.6**, **5.5** |
| paced-volume-changes | 1.1, 1.0, 1.0 | misrouted-writes | 1.7, 1.4, 1.8 |
| paced-renames | 0.8, 1.0, 0.9 | all at once | **8.3**, 1.5, **5.0** |
| feed-scans | 1.5, 1.5, 1.3 | | |

**These ratios cannot be compared directly with the earlier ones.** The calm p99 was mostly 3.3 to 6 ms for writes and 2 to 4.5 ms for reads, against 3 and 1.5
before. We did not find out why. The planner's reads of the drill's large routing tables may be part of it: rounds of 1 to 3 ms for one small read appeared
beside every attack that we probed. Against 1.5 ms, reads of over 4.5 ms would have missed the aim, and over half of the rows had that in at least one run.

`large-renames` and `cross-volume` ran at 50,000 a second with TLS and a second tenant, on a busy machine. Replicas held something back at most 15 times in a
run, before these changes and after. So the pace of votes hardly touches those workloads at that rate. One of two runs of `cross-volume` had refusals, at a load average of over 200.

## What is left

| Attack | Attacked p99 | Cause |
| --- | --- | --- |
| `session-churn` | 17 to 42 ms | Not isolated. It had not been measured on a quiet machine in the last two entries. It opens 2,048 connections, whose handshakes are free, and got about 80,000 answers a second on a busy machine. So it may pass for a heavy tenant and not a flood, since no one connection has a backlog at first |
| `fill` | 17 to 29 ms | Not isolated. It gave 1.9 to 2.7 earlier, but on a fresh cluster. Here it follows 36 other attacks, and the sharing of memory has changed since |
| All at once | 3 to 25 ms | It includes those two |
| `rehoming-renames` | 6 to 13 ms | The commit is one step, which a price makes rare but not short. Moving the rows in parts would mend that |
| `writes` | 16.5 ms, once | Only writes were slow, and only in one run. Not isolated |
