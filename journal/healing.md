# Healing across three zones

With one zone down, a reboot of a second acceptor's machine stopped all service until somebody ran `gridlog vouch`, and a dead replica stayed
missing. This page has the design that ends that, what the model checker and the simulator say of it, and what is left. [The manual](../docs/healing.md) has the present rules.

## The design

No rule of voting changes. The leader proposes ordinary changes of membership by itself, and each passes through `vet` and `Change`. Clocks
decide only when it proposes.

The layout is 3×2 with Q = 2, a row in each zone. When a zone has been silent for 10 s, the grid **shrinks** to 2×2. Either column then takes
writes, and one acceptor of a column answers for it, so one more acceptor may reboot or die. When the zone returns, the grid **grows** again.

| Layout | Acceptors, and copies of a write | A zone, and later an acceptor |
| --- | --- | --- |
| 3×1, shrinking | 3, 3 | Waits for that acceptor, then recovers unaided |
| **3×2, shrinking** | 6, 3 | Serves |
| 5×1, Q = 3 | 5, 5 | Stops, if the zone had two seats |
| 6×2, Q = 4 | 12, 6 | Serves, also if both fail at once. It doubles the log's traffic |

That table is reasoned, and not measured. The healer is a pure function in the leader, from the membership and its observations to one step, so
that the simulator can run it. It takes the first step that applies:

1. Rebuild a replica on a spare, if its shard has too few copies for trimming.
2. Pass an absent acceptor's seat to a spare of its zone.
3. Shrink, if an acceptor is absent and every column has two voters.
4. Grow, once every column has a spare.
5. Rebuild a replica that has been absent for 5 minutes.
6. Remove the replicas whose successors serve. As built, this comes before step 5.

It never changes Q, vouches, formats or reuses a name. Absence counts only while the leader hears a read quorum, and repeated changes back off.

## What the model showed

The main model had two epochs, and no case with fewer rows. It now has three epochs, in which an unseated acceptor keeps its old votes and is
seated again. The second model, which has old and resumed processes, can now change the grid's shape.

    cargo run --release -p gridlog-model -- --large shrink     # also twin-grow, and too-many

No promise is broken in any of these. "Ballots" gives those of each epoch. Cases in bold run with the tests.

| Case | Ballots | Faults | States |
| --- | --- | --- | --- |
| **shrink-3x1q2** | 1, 0 | An old disk | 109,955 |
| shrink-any-fault-3x1q2 | 1, 1 | One of any kind | 923,769 |
| shrink-rivals-3x1q2, coarse | 2, 1 | An old disk | 52,510,562 |
| **shrink-grow-3x1q2**, coarse | 1, 1, 0 | None | 79,781 |
| shrink-grow-old-disk-3x1q2, coarse | 1, 1, 1 | An old disk | 1,810,150 |
| shrink-3x2q2, coarse | 1, 1 | None | 7,194,080 |
| shrink-old-disk-3x2q2, coarse | 1, 0 | An old disk | 3,559,064 |
| **shrink-forgotten-3x1q2**, coarse | 1, 0 | Two old disks, one of them unseated | 24,532 |
| shrink-forgotten-rejoin-3x1q2, coarse | 1, 1 | The same, old or empty | 408,236 |
| shrink-forgotten-rivals-3x1q2, coarse | 2, 0 | The same | 87,154,315 |
| **shrink-no-revival-3x1q2**, coarse, without reads | 2, 0 | Two old disks, once the change is saved | 147,418 |
| **twin-shrink-3x1q2** | 2, 1 | An old process | 232,907 |
| **twin-shrink-resume-3x1q2** | 2, 1 | A resumed one, whose partner is unseated | 35,669 |
| twin-shrink-unseated-3x1q2, -peer-resumes | 2, 1 | One of each | 441,716 and 2,146,207 |
| twin-shrink-restored-3x1q2, -moved | 2, 1 | A machine that is restored with its record | 107,373 and 612,131 |
| twin-shrink-then-two-3x1q2 | 1, 2 | The first of those | 13,985 |
| twin-shrink-word-3x1q2, -back | 2, 1 | An old process and an operator's word | 1,418,568 and 1,831,356 |
| twin-shrink-3x2q2, twin-shrink-resume-3x2q2 | 1, 1 | An old process; a resumed one | 559,741 and 139,125 |
| **twin-grow-2x1q2** | 2, 1 | An old process | 41,346 |
| twin-grow-resume-2x1q2, -restored | 2, 1 | That and a resumed one; a restored machine | 330,785 and 12,342 |

A **coarse** case starts with its first leader in office, sends each slot to one column, and lets an heir copy in one step. The cases with two bad
disks must reach a state in which the unseated acceptor's vote chose the change, and both it and an acceptor that stays have bad disks.

These break a promise, as they should:

| What is wrong | How it shows |
| --- | --- |
| Those that stay do not copy (`Inheritance`), on 3×1 and 3×2 | A and C chose a value. B lacks it, and answers alone for its column, or A then loses its disk |
| A restarted heir keeps its vote (`HeirIsNamed`) | The copy is lost with its disk |
| Both that stay get old disks after the change (`too-many-keepers`) | With the unseated acceptor they are the whole old column, which elects a leader and fills the change's slot again. It takes 20 steps |
| The unseated acceptor and one other lose disks too early (`too-many-before-saving`) | They alone held a chosen value |

So **shrinking needs no new assumption.** The unseated acceptor's disk counts until both others have saved the new epoch, and not afterwards.
The healer must therefore not report a shrink as done, nor let an operator wipe that acceptor, before then.

### What it did not show

- The main model has no rosters or resume records. The second has one change, which is chosen in one step, so it checks shrinking and growing apart, and cannot show a revival by an old process.
- On 3×2, no case has a rival leader in the old epoch, growing, or an old disk together with an election in the main model.
- Nothing here covers liveness or trimming. A shrink has a price in liveness: an acceptor that was only cut off cannot stand in until it is seated again.

A first version of the forgotten-vote case had one ballot. It passed, but could not have shown a revival, which needs an election in the old epoch.
The cases `forgotten-rivals` and `no-revival` have that ballot, and the second differs from `too-many-keepers` only in whose disks may be bad.
The two `rivals` cases took 8 and 12 minutes on two threads of a busy machine.

We expected the second model to break without `Inheritance` and without any fault, as the main one does. It did not. The real read quorum contains a
write quorum, so on 2×1 both acceptors answer, and one of them has the value. There it takes one bad disk. On 2×2 one acceptor does answer for a column.

Two older cases lost under 1% of their states (replace-2x1q2 and merge-1x2q1). A leader could propose a second change after its own first, which the real one never does.

## What `health` does now

`--may-stop` asks that the remaining acceptors be a read quorum of voters. That is stricter than a resume record needs, but a stop is often a
reboot, which loses the record. A stop that only halts trimming exits 1, and not 0, since at the peak the log fills within a minute.
A zone is down only if none of its nodes answers. Counting a zone with most nodes down would hide which ones to start.

## Choices made in building it

| Question | Chosen | Other way, and why not |
| --- | --- | --- |
| How absence is measured | Each leader node calls the roll, and counts missed calls | The reports that nodes already send would miss a node that can send but not receive, and spares send none. Counting time, and not calls, would make a paused leader blame everybody |
| Copies for trimming | A number in the membership, set only where a zone's loss needs it | A first version derived it: a majority of the replicas, at most Q. That needs no field. But it would have silently lowered existing shards of three replicas under five rows from two bad disks to one, which the fault case `raised-quorum-ignores-replicas` relies on |
| Where the delays are kept | In the membership, behind format 4 | As logged settings they would be in the global state and its stored bytes, though no replica needs them |
| Draining | The command makes the repairs as an operator | A mark `is_leaving` would let the healer do it, and outlast the command. It needs one more field, and the command can be repeated instead |
| A repair that fails | That repair waits, and the next one in the list is tried | One wait for all would need a special rule for shrinking after a seat could not be passed |
| Where healing is on | New layouts in three named zones, or with spares | Any layout on several hosts: on three hosts without a spare, a shrink has its price and little gain |

Of the three repairs that the design expected each change to need, one was made: an absent replica no longer holds back the trim once it has been passed.
Pools still forget who is down at a new epoch, which did not show in the runs below. An heir [later got several fetches](returning-under-load.md#copying-votes).

## What the simulator showed

    cargo run --release -p gridlog-sim -- --healing --seeds 1000
    cargo run --release -p gridlog-sim -- --healing --outages --seeds 1000

The storm has all the usual faults but a second format, and also cuts, freezes and powers off zones. An absence is 0.2 or 0.5 s, so about one seed in six shrinks its grid, one in nine passes a seat and
one in eight rebuilds a replica. An oracle that shares no code with the plan checks each unasked change against the limits. The storm allows only Q - 1 bad acceptor disks in the whole grid, and not in each
column, since the healer may move an acceptor between columns. The outages lose a zone and then a node, flap an acceptor, or lose two zones, and require service, trimming and few changes.

They found two older bugs, and none in the healer: [a new replica waited for each dead peer](bugs/new-replica-waits-for-dead-peers.md), and
[resumed old processes drew a leader out of the log](bugs/resumed-process-draws-a-leader-out-of-the-log.md). Since then 3,500 seeds of the storm and 760 of the outages have passed.

The 17 planted bugs under "Healing" in `tools/mutants/bugs/protocol.toml` were each run against the healer's unit tests, or the script for trimming. All were caught.
A second reading found [a shard that the healer left stuck](bugs/healer-waits-for-a-removal.md), [a way to trim on one zone](bugs/successor-puts-both-copies-in-one-zone.md), and seven limits without a planted bug.
All 27 were then run, and caught. One escaped at first, because it also made the healer cancel its own attempt, and was planted afresh. With those fixes, 10,000 new seeds of the storm passed. After the later changes to failover, copying votes and checkpoints, 4,500 more did, and 600 of the outages.
Five more limits have since got planted bugs. All 32 were run again, and caught by the unit tests or the scripts.
A seed takes about half a second of CPU, so 100,000 need some 14 hours of one core.

## Lost service

A first version of `scripts/lose-a-zone.sh` killed or froze the leader's zone of a local cluster for 20 s, with the default settings. In each run the grid shrank and grew, and `verify` passed.

| Machine | Operations a second | Killed | Frozen |
| --- | --- | --- | --- |
| 4 cores of a busy one, one run each | 10,000 | 0.02 s | 0.07 s |
| The same | 100,000 | 0.01 s | 0.06 s |

With no fault, the second lost none. The measure counts only requests that are refused or take over 100 ms, so most of a short failover is not in it.

These are six runs on 32 quiet cores, three each of `c84851ec` and `6b4a58bc`, which differ in nothing that they use. They had TLS, one volume of 4 million files on two shards, and 600,000 operations a second.
That is 60% of what a similar layout with one column holds. The healer's absence was 3 s, and a zone was away for 5.

    ABSENCE=3 SPREAD=12 scripts/lose-a-zone.sh 600000 kill:zone:5:4 freeze:zone:5:4 cut:zone:5:5 \
        kill:leader:1:1 freeze:leader:1:1 kill:replica:1:4 freeze:proxy:1:1 freeze:batcher:1:1

| Fault | Service lost, s | Longest gap, ms |
| --- | --- | --- |
| The leader's zone is killed | 0.005 to 0.022 | 93 to 111 |
| Frozen | 0.061 to 0.068 | 103 to 125 |
| Cut off | 0.072 to 0.127. One run refused 13 requests | 105 to 128 |
| The leader is killed | 0.004 to 0.013 | 100 to 111, [and less since](bugs/half-sent-slot-delays-failover.md) |
| Frozen | 0.005 to 0.014 | 103 to 117 |
| A replica is killed | Up to 0.001 | 5 to 11 |
| A proxy leader is frozen | Up to 0.03 | 106 once, and otherwise up to 8, when it was probably a spare |
| A batcher is frozen | 0.053 to 0.057 | 4 to 17 |

A frozen leader cannot be replaced within 100 ms unless standbys wait less than their 105 ms, which would depose more leaders that have only stalled.

## What remains

1. Catching up beside peers that are overloaded (`catching-up-delays-recovery`), and the time to rebuild a shard of 200 million files, which has not been measured.
2. Lost service on many machines, at 60% of the highest rate. A change that must copy minutes of untrimmed log, and a restart with millions of untrimmed slots, have not been tried.
3. Clients without a sidecar do not prefer their zone's batchers.
4. A model that joins the healer's changes with old processes. Only the simulator has both.

## A seed that fails the check of agreement

7,500 more fresh seeds ran on `565f0fbd`, from 9,100,000. One failed: `--healing --seed 9104968` reported that slot 57 chose two values. **The oracle was wrong.** Independent readings of the trace and of the code agreed on that.

| Time, ms | What happened to slot 57 |
| --- | --- |
| 1,040 | Acceptor 5 voted in ballot 10 of epoch 0. Acceptors 4 and 6, of the same column, did not |
| 1,093 | Ballot 11 chose a no-op in the other column |
| 2,741 | Acceptor 6 was wiped. It lost its seat in epoch 1 |
| 3,417 | Acceptor 4 copied the lone vote, as the grid shrank. It had promised ballot 15, so the oracle knew that for a copy |
| 3,761 | Acceptor 6 copied it too, in epoch 1, on its way back into the grid. It had promised nothing, so the oracle counted a second vote in epoch 0 |

No node could draw that conclusion. Only acceptor 5 ever acknowledged ballot 10. A copy is never announced, an acceptor votes only in a ballot of its own epoch, and a replica that fetches a slot takes the highest vote of a read quorum.

The oracle now leaves a vote out only if a peer sent it as a copy, and the process had by then left the ballot's epoch. It counts the copy after all if that disk's process, or a later one, is ever a voter in the ballot or acknowledges the vote.
Going by the true log's epoch would have been too lax, since a process that is still in a retired epoch can acknowledge a copy without a write. The seed is a test, and three scripts test the rule itself.

We then planted 22 bugs of fencing, enrolment and inheritance, of which `no-epoch-fencing` and `votes-in-a-past-epoch` are new. The simulator caught ten within 135 seeds, four of them on agreement.
The other twelve passed those seeds under the old rule too, and each failed a script.

## Tried as a new operator would

A local cluster of three zones lost a zone and then a wiped acceptor, got both back, drained a host, and rebuilt a replica of 8 million files under 30,000 operations a second. That rebuild took 7 s from the decision to the removal, in one run on four busy cores.

| What we met | What changed |
| --- | --- |
| The manual's `sleep 12` ended just before the grid shrank, and a second acceptor's death then stopped the cluster until the zone returned | A call is judged a second after it is made, and a standby's word is up to two calls old. So an absence of 10 s is known after 11 to 13. The manual now says so |
| `health --may-stop` took only nodes, though an operator stops a machine | It takes hosts and zones too |
| `health` told the operator to replace a dead replica that the healer was about to | The remedy mentions healing |
| `status` could name a spare, which has no role, as the busiest role | Spares are left out |
| `healing` showed a `--rebuild-after` below `--absence`, which the healer does not obey | It shows the delay that is in force |
