# What the fixes cost

The round of [bug fixes](bugs) that began at commit `6d81b22` kept every fix, whatever it cost. This page gives the cost in speed and in
availability, and every change of format or protocol. Each bug's own page also has the smaller costs.

## Speed

**The highest rate is about a fifth lower, and the p99 at a moderate load is higher.** The largest replica takes about 15 MiB more memory. The runs vary widely.

Release builds of `6d81b22` and `c1b724c3` ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores. [Later fixes](#the-last-fixes) were measured apart.

```sh
layout='--shards 2 --replicas 2 --lanes 4 --batchers 3 --unbatchers 3'
load='--workload workloads/larchmont.toml --files 2000000'
scripts/measure.sh "$layout" "$load --rate 500000 --seconds 10"
scripts/measure.sh "$layout" "$load --seconds 3 --warmup 1"        # finds the highest rate
```

| In each run | Before, `6d81b22` | After, `c1b724c3` |
| --- | --- | --- |
| **At 500,000 operations a second** | | |
| Writes, p50 in ms | 2.81, 3.12, 2.56 | 3.56, 2.93, 3.90 |
| Writes, p99 in ms | 4.64, 6.20, 3.92 | 9.84, 5.46, 8.26 |
| Reads, p50 in ms | 1.63, 1.83, 1.46 | 2.04, 1.64, 2.18 |
| Reads, p99 in ms | 3.25, 4.20, 2.63 | 6.73, 3.95, 5.65 |
| The replicas' CPU, in µs an operation | 12.74, 11.84, 12.78 | 11.85, 13.08, 11.03 |
| The largest replica, in MiB | 130, 135, 132 | 149, 147, 145 |
| **The highest rate with p99 within 20 ms,** in millions a second | 2.34, 2.58, 2.81 | 1.60, 2.27, 2.06 |
| Seconds for which the machine's cores waited for its host, in the whole run | 40, 106, 3 | 181, 29, 55 |

The host was busy with other work, and for each build the runs that waited longest had the highest p99. An earlier comparison on a quieter host, with `571385f9`, gave a p99 for writes of 3.75 to 3.93 ms before and
4.64 to 5.31 ms after. One with `b8b5f273` gave highest rates of 2.17 to 2.81 million before, and 1.46 to 2.26 million after.

We did not trace the cause of the lower peak. A likely one is that small shards now [write checkpoints more often](bugs/shard-restart-replays-too-long.md).
Other workloads, other grids and TLS were not compared.

### The last fixes

The fixes after `766c1b1c` include the audits of memory and the atomic imports. That commit and `de63b4a1` ran alternately in the same way, on a quiet host, at 500,000 operations a second.
The p99 is about 0.3 ms higher, and the replicas take 2% more CPU. The highest rate was not measured again.

| In each run | Before, `766c1b1c` | After, `de63b4a1` |
| --- | --- | --- |
| Writes, p50 in ms | 2.84, 2.83, 2.73 | 2.79, 2.77, 2.75 |
| Writes, p99 in ms | 4.79, 4.74, 4.55 | 5.07, 5.05, 5.09 |
| Reads, p50 in ms | 1.58, 1.58, 1.52 | 1.56, 1.53, 1.52 |
| Reads, p99 in ms | 3.52, 3.47, 3.40 | 3.75, 3.86, 3.78 |
| The replicas' CPU, in µs an operation | 13.14, 13.17, 13.18 | 13.46, 13.42, 13.47 |
| The largest replica, in MiB | 149, 146, 145 | 147, 146, 146 |

Since those runs, each acceptor also [keeps up to 8 MiB of its latest votes](bugs/fetching-replicas-refuse-reads.md) in memory.

The comparison was repeated with `42f4c212`, which has that and also [checks each page of entries as it uses it](bugs/altered-entry-is-answered.md). The replicas take about 3% more CPU than at `766c1b1c`.
In its third run writes paused once for 43 ms, which was not traced. The highest rate was not recorded, and the checks may well have lowered it.

| In each run | Before, `766c1b1c` | After, `42f4c212` |
| --- | --- | --- |
| Writes, p50 in ms | 2.68, 2.72, 2.67 | 2.75, 2.69, 2.72 |
| Writes, p99 in ms | 4.42, 4.41, 4.80 | 4.99, 4.71, 6.76 |
| Reads, p50 in ms | 1.50, 1.51, 1.50 | 1.52, 1.48, 1.51 |
| Reads, p99 in ms | 3.22, 3.28, 3.34 | 3.67, 3.44, 4.01 |
| The replicas' CPU, in µs an operation | 13.12, 13.24, 13.18 | 13.62, 13.51, 13.49 |
| The largest replica, in MiB | 145, 148, 145 | 146, 147, 144 |

## Availability

These are the cases in which the cluster now waits, refuses or needs an operator where it did not before.

| What it costs | What it prevents | Bug |
| --- | --- | --- |
| Where `Q` is more than half of `R + 1`, a read needs a write quorum too. A 2 × 2 grid serves reads with any one acceptor down, but no longer without a row. A majority of three or five rows is not affected | A stale read from replaced acceptors | [replaced-host-wakes](bugs/replaced-host-wakes.md) |
| A voter counts in no quorum until the present leader has reached it. An election that stops half way can stop reads until the next | Two quorums with no process in common | [replaced-host-wakes](bugs/replaced-host-wakes.md) |
| On those same grids, some elections wait for more acceptors. On 2 × 2 that takes two faults at once | Two leaders that miss each other's writes | [two-elections-share-no-process](bugs/two-elections-share-no-process.md) |
| The holder of a sidecar's key can keep a column that has lost its voters from recovering, until the key is revoked or an operator vouches | Most ways for a past grid to come back to life | [past-grid-comes-back](bugs/past-grid-comes-back.md) |
| The write quorum cannot be raised while a replica that it needs is down or behind | A shard with fewer copies than it is said to have | [raised-quorum-ignores-replicas](bugs/raised-quorum-ignores-replicas.md) |
| While trimming is stopped, writes stop once the log has a third of the free disk, where it could have nearly all | Full disks that never recover | [shared-disk-deadlock](bugs/shared-disk-deadlock.md), [log-takes-a-large-snapshots-room](bugs/log-takes-a-large-snapshots-room.md) |
| They also stop at 300,000 untrimmed slots, however large the disks are. That is a minute at 5,000 slots a second | An acceptor that outgrows its memory | [untrimmed-log-fills-memory](bugs/untrimmed-log-fills-memory.md) |
| On a tight disk a replica's journal gets a third of the room, and beyond that the replica saves by checkpoints alone | A checkpoint that can never fit | [log-takes-a-large-snapshots-room](bugs/log-takes-a-large-snapshots-room.md) |
| Each sync of the vote log takes at least 4 KiB, so an idle log that is not trimmed grows by 80 KB a second, where it grew by 1.4 | A power cut that ruins acknowledged votes | [damaged-last-sector-passes-for-torn](bugs/damaged-last-sector-passes-for-torn.md) |
| An acceptor whose newest segment has a damaged head, on a disk with no room and no spare segment, may have to wait for space before it can catch up | The loss of votes that it could still read | [full-log-recycles-its-last-head](bugs/full-log-recycles-its-last-head.md) |
| While the log is full, log time stands still, so no lease or session ends | Ticks that use up the last room | [full-acceptors-never-recover](bugs/full-acceptors-never-recover.md) |
| A replica that was outvoted stays out of service through restarts, until an operator acts | Answers from a wrong state | [verdict-forgotten-at-restart](bugs/verdict-forgotten-at-restart.md) |
| A replica with a damaged disk of an earlier log, or with another shard's files, stops and needs an operator | Wiping the only copy, or serving the wrong one | [earlier-log-is-wiped](bugs/earlier-log-is-wiped.md), [another-shards-files-are-served](bugs/another-shards-files-are-served.md) |
| A replica is no copy while it repairs its disk, which can hold up trimming for one checkpoint | Trimming on the word of a damaged disk | [damaged-journal-is-kept](bugs/damaged-journal-is-kept.md) |
| On slow disks a change of membership pauses writes for several syncs, and for up to 30 s if a disk then hangs | A replacement that never ends | [acceptor-never-takes-its-seat](bugs/acceptor-never-takes-its-seat.md) |
| After large values have been slow to cross a link, a frozen proxy leader is given up after up to 2 s, and not 100 ms | A log that one large value stops for good | [one-large-batch-stops-the-log](bugs/one-large-batch-stops-the-log.md) |
| A vote that is slow to fetch may cost an election for each acceptor that the grid can do without. A disk that hangs during one of those holds it up for 10 s | A log that waits for a vote behind a bad link | [votes-behind-a-bad-host](bugs/votes-behind-a-bad-host.md), [lone-vote-beside-a-slow-disk](bugs/lone-vote-beside-a-slow-disk.md) |
| On slow disks an outage is reported later, after about four rounds of voting | Refusing writes that are only slow | [slow-syncs-refuse-writes](bugs/slow-syncs-refuse-writes.md) |
| A source that falls silent holds up a replica for 4.5 to 10 s, where it took 0.5 to 3 s to turn to another | Copies that never finish on slow links and disks | [slow-link](bugs/slow-link.md), [shard-never-catches-up](bugs/shard-never-catches-up.md) |
| An order that changes nothing fails while the operator cannot reach a write quorum, and `status` fails if it cannot fetch the membership in use | An order that exits 0 and has no effect | [order-trusts-a-deposed-leader](bugs/order-trusts-a-deposed-leader.md), [order-trusts-an-old-membership](bugs/order-trusts-an-old-membership.md) |
| A shard runs its very largest transactions one at a time, and renames that add much memory are paced | A replica that passes its memory bound | [wide-transactions](bugs/wide-transactions.md), [burst-of-renames-overruns-the-memory-limit](bugs/burst-of-renames-overruns-the-memory-limit.md) |
| A rename that could add over 16,384 placeholders is refused. A directory with 480 holders moves at most 34 levels down at once | The same | [one-rename-overruns-the-memory-limit](bugs/one-rename-overruns-the-memory-limit.md) |
| An import for several partitions, or one that lacks escrow, takes three trips through the log, and holds up the volume's other writes at its home and its owners for two of them. If an owner's shard hangs, each attempt does so for a second. Near a full quota it needs all the holders' shards. A batcher admits about six full batches a second from a tenant if each has 10 owners on one shard, and less than one with 100. Loaders that send more are told `overloaded` at their deadline | An import that is seen half done, and a repeat that gets no answer | [split-import-is-seen-half-done](bugs/split-import-is-seen-half-done.md) |
| An import that is too large for a transaction, such as a full batch for over 120 partitions on one shard, is refused as `overloaded` until its caller divides it. It used to succeed in steps. The Go and Python clients report that only at their deadline | An import that is seen half done, and a repeat that gets no answer | [widest-import-goes-in-steps](bugs/widest-import-goes-in-steps.md) |
| In the first second of an outage of all shards, a request to open, confirm or close a session is logged, where it was refused. A session whose opening gets no answer stays unused until it expires | A session that is refused though every node is up | [brief-outage-refuses-sessions](bugs/brief-outage-refuses-sessions.md) |
| `gridlog demo` fails 30 s later if its cluster has no leader | A demo that fails between two leaders | [demo-looks-between-two-leaders](bugs/demo-looks-between-two-leaders.md) |
| Beyond half of a client's window, requests for a dead shard fail at once, where they waited | A dead shard that stalls the others | [dead-shard-stalls-the-others](bugs/dead-shard-stalls-the-others.md) |
| A lost request is sent again up to 400 ms later if answers have lately been slow, and a lost write 100 ms later for each 16 KiB | Copies that deepen an overload | [flow-promise-is-not-kept](bugs/flow-promise-is-not-kept.md) |
| A batch holds about 170 KB at most, and not 512 KiB. A slot takes a quarter of a proxy leader's window, and not half, so a full log has more slots | Columns and proxy leaders that are idle in an overload | [flow-promise-is-not-kept](bugs/flow-promise-is-not-kept.md) |
| In a process with thousands of busy sessions, some notice a frozen node up to a second later | Sessions that never reconnect | [reconnect-storm-never-ends](bugs/reconnect-storm-never-ends.md) |
| After a restore or a second format, a running program needs a new client, and a gateway a restart | Writes that another cluster acknowledges | [seeded-client-changes-clusters](bugs/seeded-client-changes-clusters.md), [reformatted-cluster-keeps-its-clients](bugs/reformatted-cluster-keeps-its-clients.md) |
| A restore needs `--generation` if its backup was moved, or any folder of records is out of reach | Fencing tokens that repeat | [second-restore-repeats-tokens](bugs/second-restore-repeats-tokens.md), [two-places-repeat-tokens](bugs/two-places-repeat-tokens.md) |
| A backup from replicas waits for every replica, and needs a flag to leave out a replica or a write | A backup that silently lacks writes | [salvage-skips-loading-replica](bugs/salvage-skips-loading-replica.md), [salvage-drops-later-writes](bugs/salvage-drops-later-writes.md) |
| A word for an acceptor that last served while another was down counts only with the acceptors that were up, or with `--only-copy`, which is a new order in the protocol. `gridlog node` refuses `--original-deleted` | A folder and its copy, or a machine and its saved image, that both vote | [moved-folder-resumes-on-its-old-machine](bugs/moved-folder-resumes-on-its-old-machine.md), [vouched-machine-is-restored](bugs/vouched-machine-is-restored.md) |
| A damaged replica of a shard to which a move has begun waits for a peer, even where the log would have been enough | Wiping the only copy of a moved partition | [damaged-replica-wipes-a-moved-partition](bugs/damaged-replica-wipes-a-moved-partition.md) |
| A node whose acceptor meets a bad sector restarts all its roles | A node that exits and stays down | [bad-vote-sector-kills-a-running-acceptor](bugs/bad-vote-sector-kills-a-running-acceptor.md) |
| Range transfers are paced, and take one more trip through the log. So where syncs take over 250 ms, [a timeout is longer than a second](bugs/slow-log-times-out-large-renames.md) | A replica that passes its memory bound | [burst-of-votes-overruns-the-memory-limit](bugs/burst-of-votes-overruns-the-memory-limit.md) |
| On a slow log, small replicas admit far fewer writes: 8,000 to 18,000 transactions in one case, where they admitted over 100,000 | The same | [small-requests-overrun-the-memory-limit](bugs/small-requests-overrun-the-memory-limit.md) |
| A gateway holds about 40,000 calls and watches in all | A gateway whose memory grows with its tenants | [names-multiply-a-gateways-memory](bugs/names-multiply-a-gateways-memory.md) |
| Any revocation makes a Python client repeat its calls that are under way | A revoked gateway that keeps its clients | [revoked-key-keeps-its-clients](bugs/revoked-key-keeps-its-clients.md) |
| When all of a shard's replicas stall, requests are refused after 1 s, and not 1.3 s | Writes that end as `unknown` | [frozen-shard-is-refused-late](bugs/frozen-shard-is-refused-late.md) |
| A queue in the network grows to 450 ms, and not 50 ms, before a session shrinks its window | A client that refuses its own requests | [uneven-way-shrinks-the-window](bugs/uneven-way-shrinks-the-window.md) |
| If all of a shard's disks hang, a backup fails only after two to three times its timeout | Backups that fail on slow disks | [backup-stalls-on-slow-reads](bugs/backup-stalls-on-slow-reads.md) |
| A damaged replica waits until a peer has saved the last change of membership, or a move that is under way | Wiping the only copy on the word of a peer that is behind | [lagging-peer-passes-for-a-copy](bugs/lagging-peer-passes-for-a-copy.md) |
| A backup from replicas around a move may need `--allow-dropped` although nothing is lost, and reads a journal twice | A backup that silently lacks writes | [salvage-drops-writes-to-moved-volumes](bugs/salvage-drops-writes-to-moved-volumes.md), [salvage-trusts-an-old-membership](bugs/salvage-trusts-an-old-membership.md) |
| If a disk that every write quorum needs hangs, waiting reads are refused after up to 15 s, and not one | Reads that fail while writes go on | [reads-refused-on-uneven-disks](bugs/reads-refused-on-uneven-disks.md) |
| Beside a spare proxy leader that is cut from the replicas, a stuck slot is given up after 2 s, and not 400 ms | Reads that fail on slow disks | [ticks-go-to-a-cut-off-proxy](bugs/ticks-go-to-a-cut-off-proxy.md) |
| A plain cluster whose links are all overloaded changes its leader more often: 14 elections in 20 s in one run, against 4 | A leader that keeps a bad link | [plain-leader-keeps-a-bad-link](bugs/plain-leader-keeps-a-bad-link.md) |
| A volume that was given a shard may come to share its partition with part of another | `no_space` beside a shard with room | [pinned-shard-relieves-no-other](bugs/pinned-shard-relieves-no-other.md) |
| When about a hundred sidecars are in the middle of their largest batches, some lose their link and send again | A node that passes its memory bound | [sidecars-frames-overrun-a-node](bugs/sidecars-frames-overrun-a-node.md) |
| Removing or moving a node needs `--force` if its fellows are cut off | A change that stops all service | [change-counts-on-a-silent-node](bugs/change-counts-on-a-silent-node.md) |
| A replica audits its memory, which takes about a second of one core for each GiB that it checkpoints, moves or verifies. `gridlog verify` needs an administrator's certificate, and one more order on the wire | Wrong answers for ever while `verify` passes | [altered-memory-passes-verify](bugs/altered-memory-passes-verify.md) |
| Each use of an entry checks its whole page. In the namespace alone, a `stat` takes 27% longer and a write 11% to 21% longer, which is under 0.2 µs. A replay of the journal pays that too. No format changes | Wrong answers and votes from an entry that has gone bad in memory | [altered-entry-is-answered](bugs/altered-entry-is-answered.md) |
| An outage of a disk's reads counts as damage after 10 s, however many files the node has | A start that takes minutes | [unreadable-files-start-slowly](bugs/unreadable-files-start-slowly.md) |
| A command that stops a node, changes the grid or finishes a move first tests the links and disks that it counts on. That adds a round of questions, or up to 7 s if one has just failed. The wire protocol has the order `Greet` and two more fields in a status | A change that stops all service | [fresh-cut-lets-a-harmful-change-pass](bugs/fresh-cut-lets-a-harmful-change-pass.md) |
| Beside another tenant, a flood of large requests through over 16 batchers waits for turns, and may leave a part of the resource unused. Grants and batchers' reports have new fields in the wire protocol | A quiet tenant that waits behind one request from each batcher | [many-batchers-overdraw-a-window](bugs/many-batchers-overdraw-a-window.md) |
| A tenant that has flooded is cut for as long as it overloads the resource | A flood that passes for a heavy tenant once its clients pause | [flow-promise-is-not-kept](bugs/flow-promise-is-not-kept.md#floods-that-were-not-recognised) |

One fix went the other way. An acceptor whose process restarts beside one that is down is now believed, and [one rare case](bugs/one-down-one-restarted.md#the-cost)
that was safe before is not now.

## Formats and protocols

**There is no rolling upgrade from `6d81b22`, and its data folders are refused.** Its backups still restore, so
[move the data through one](../docs/changing.md#restarting).

| What | Version | What changed | What happens to an older one |
| --- | --- | --- | --- |
| The wire protocol | 5 → 6 | Rosters, `Enrol`, `Believe` and their answers, `Fingerprint`, `Rebuild`, marks and their receipts, `Relay`, `PositionsLeft`, the places of backups, the log's ID in a welcome, and new fields in pongs, welcomes, votes' headers, reports and statuses | An older node, gateway, command or Rust client is refused at the handshake, with both versions named |
| The wire protocol | 6 → 7 | The orders `VouchForOnlyCopy`, `Greet` and `Audit`, and new fields in batchers' pings and reports, in grants and in statuses | Refused at the handshake, so all nodes must be upgraded together |
| A data folder's `identity` | 2 → 3 | Only the version, which stands for all the folder's files | The node refuses the folder, changes nothing, and says to use a backup |
| A data folder's `identity`, and a backup's `manifest.json` | 3 → 4 | Only the version, since a program of format 3 [would pass over atomic imports](bugs/rollback-drops-imports.md) | A folder is taken over, which needs room for two small files, and a backup restores. There is no way back: the older program refuses a folder that a newer node has started on, and a newer backup |
| The log's entries | 2 → 3 | A membership has a roster, the names of removed nodes, and the members that it moves. There are records for a rename's growth, for the session that an import's step acts for and for partly private votes, and limits on large transactions and on placeholders | Entries in an older backup are decoded, and replayed without the new limits |
| The namespace's commands | Still 1 | Appended: `SetDirectory`, an import's `CallId` and its caller's session, the reply `Unfinished`, and the option `makes_room`. Later, an import's option `is_atomic`, the reply `NeedsParticipants` and two facts in votes | Older commands and stored results mean what they did |
| Vote segments | 2 → 3 | Commits are padded to pages. A segment has two marks, and names its owner and the older segments. New records hold rosters, partners and each write's ID | Refused with its folder |
| A replica's journal | 2 → 3 | Saves are padded to pages. A segment names its cluster, shard and log, and has a new file name | Refused with its folder |
| Snapshots, bundles and the manifest | 2 → 3 | Each names its cluster, its shard and itself. The manifest has floors, and the global state has the ledger of large transactions | Refused in a folder, and read in a backup |
| The cached `membership` | 2 → 3 | As in the log | Refused with its folder |
| A replica's `machine` and `state-hash` | 1 → 2 and 1 → 3 | `state-hash` names its owner and its log, and covers stored results and lock queues | Refused with their folder |
| New files in a folder | | `copy-of-identity`, `first-membership` and `backup-places`. A replica also has `high-water`, and an empty file whose name is its verdict | |
| The resume record | | A new file of one page in `/dev/shm` | Without one, an acceptor's disk is not believed |
| A backup's `manifest.json` and parts | 2 → 3 | The formats above, and the addresses of the records of generations | Backups of formats 1 and 2 restore, with `--generation`. An older program refuses a new backup |
| The records of generations | | An `anchor`, a note for each backup, and links to other places. A backup now needs conditional writes or hard links | Older records vouch for nothing, so a restore asks for `--generation` |
| `cluster.toml` | Still 1 | The optional `spread` and `[addresses]` | An older file means what it did. An older program refuses a file that has either |
| `ca.pem` | | Lines `revoked: NAME` | An older file revokes nobody. Older Go and Python clients pass over the lines |
| The gateway's gRPC service | Still `v1` | The headers `gridlog-cluster` and `gridlog-log`, the error `other_cluster`, and `waiting` in a watch's response | An older Go or Python client is served, but is not kept from another cluster. A new client takes an older gateway for a cluster of its own |
| An import's `LISTING.progress` and `LISTING.dropped` | | Gone | They are ignored, and every run reads the whole listing |

Programs that embed the crates must also follow three changes. `gridlog_backup::restore` and `gridlog_node::format_with` each take one more
argument, and `Reservation::make` must be followed by `Reservation::record`.
