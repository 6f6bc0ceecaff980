# An independent check, from outside

The simulator, the model and `gridlog chaos` were written beside the system and may share its blind
spots. [`tools/outside-check`](../tools/outside-check) was written by a reviewer who had written none
of it and did not read `crates/testing/check`. It is Python, and knows only the command line. The system's
source was opened only to learn the feed's JSON, two settings and the `shard` and `volume` commands
before they were documented, and to find the causes below.

```sh
cargo build --release
tools/outside-check/run                    # about eleven minutes

# Against a cluster whose faults come from elsewhere. Any number of machines may record at once.
tools/outside-check/run record --config cluster.toml --gridlog BIN --seconds 120 --out a.jsonl
tools/outside-check/run reread --config cluster.toml --gridlog BIN a.jsonl    # after later faults
tools/outside-check/run check a.jsonl b.jsonl
```

The recording machine must stay up, with 250 bytes of disk for each write to the cluster, and no outage may last two minutes.

## What is promised, and how each was checked

Twenty-six clients and two watchers, each its own process, work in four volumes. Half of the clients give
up after 0.3 s, so that `unknown` and `unavailable` are common. Requests are made so that the answers
reveal the order which the service claims. No search is needed: that order is held against real time.

| Promise | Check |
| --- | --- |
| One agreed order | IDs, tokens and session IDs are unique and rise with real time over all shards. No version of a file has two values |
| Replicas never disagree | `verify` at the end; no node may exit by itself; every read below goes to any replica |
| An acknowledged write is never lost | Files are made and left. Each acknowledged one is in every later `stat` and listing, with its ID |
| Reads are linearizable | Writes carry unique sizes. No call sees a version older than one seen by a call that ended before it began, or a write not yet sent |
| At most once | Sizes and versions pair off. Each write of a session is sent from two processes at once and again from a third, in a cycle where a second run would change an answer |
| A definite error has no effect, ever | Its size or name appears in no read, listing, backup or change |
| A node with an old, empty or damaged disk catches up first | One acceptor misses writes, a second freezes, the third loses its disk: nothing may be answered. A spoiled replica is left as its shard's only one: its answers must still be right |
| Any one node may be down | While one is dead, frozen or cut off, one write (a new session) and a read of every volume succeed. After any fault the cluster is whole in 40 s, unaided |
| Renames between volumes are atomic | A file circles the volumes under a new name at each hop. All listings and `quota_get`s must fit one rising hop |
| Quotas are exact | Writers crowd a limit on names and a nested one on bytes. Each use, success and refusal must fit the files that could have been there |
| Leases never end early; tokens rise and fence | No new grant or `lease_lost` before the term, counted from the request. No write passes after a later grant |
| The feed has no gap or repeat | `/` and a volume each have one long watch, and short ones that resume all the time and must print the same bytes. Every acknowledged create, `set_attr`, rename and delete of the other rows' writers appears once and in order, and no refused one does. So do lease events, and the versions that repeated writes make |
| A backup is one moment, with all that was acknowledged before | The last one is restored to another layout, and its contents are judged as reads made while `backup` ran |
| Membership and moves do not show | All of the above, during `member replace`, `grid reshape`, `volume move`, `shard add` and `shard drain` |
| Commands, flags, JSON and errors are as documented | 10,477 expectations: bad lines, odd names, limits, pages, the order of errors, `denied`, 1,024 repeats, 60 idle seconds, and 2,000 random operations compared with Linux |

These were [added later](#a-third-reviewer):

| Promise | Check |
| --- | --- |
| A session keeps its newest 1,024 answers, whatever their numbers | One long session leaves gaps of up to 10^9. Its nth write must make version n + 1. The 1,024th newest must be answered, and an older one never runs again |
| Errors are truthful with many writes of one session in flight, and through the gateway | In one layout all but two clients share a gateway, and so its session |
| A directory's rename is atomic | One moves all the time, and a file deep inside it is looked for under its last, present and next path |
| A page of `/` is a linearizable read | A volume's owner is a register, read both by `stat` and from `/` |
| A leased file needs the token | A writer without one never succeeds while a lease surely lives |
| A watcher can always resume | `trimmed` fails the run |
| A checkpoint is never torn | A replica is caught overwriting a spare image, and killed with its whole shard. It comes back first: as it was, wiped or rolled back. Then `verify` |
| A grid tolerates what its row in the guarantees says | 3×2 and 5×1 must serve without `R - Q` acceptors of every column and the leader, and lose nothing to `Q - 1` bad disks in every column when all restart |
| A full disk loses nothing | With every acceptor's full, reads go on. With every replica's full the cluster serves, and one restarts so |
| Overload costs time, not answers | A million operations a second are offered, and a node dies meanwhile |
| A restore keeps leases, ends sessions and never repeats an ID; a damaged backup restores nothing | Twelve more expectations |

And these [after that](#a-fifth-reviewer):

| Promise | Check |
| --- | --- |
| Only a live lease refuses anything, and never a read | `lease_held` goes only to an acquire or a write without a token, while some lease can have lived |
| `stat` shows a lease exactly while it lives | A reader of the leased files is held against the grants |
| A watch waits out outages, and positions are the same for all | The long watches may not end. Those of `/` and of a volume must agree |
| A watch covers its path and no more; a restore ends it | Each kind of write in, beside and out of one directory; a position beyond the log; an old one after a restore |
| Grids with `Q = R` tolerate what their rows say | 2×2 and 3×3 must serve without the leader and as many acceptors as that |
| Reads need no leader; a dead shard stops only its own volumes | Both leaders are frozen; each shard in turn is killed |
| Restarts wait for all acceptors, or for `vouch`; `Q` empty disks stop the cluster | It must be silent and say why. `vouch` must end the first, and not the second |
| An expired session's write never runs; a folder is one node's | A repeat after the term; a second process in a folder, and another node in it |

Four layouts run side by side: the default, `--plain`, three shards with TLS, and a 3×2 grid with two
shards. Each has `gridlog bench` at 5,000 operations a second behind it, and trims and compacts every
few seconds. Faults are dealt from a shuffled deck: kills of one, several or all nodes; freezes; one-way
and two-way partitions, which clients can mostly see across; wiped, rolled-back and damaged disks; and
the operator's commands, some with a crash or a stall in their way. Partitions are routing rules in a
private network namespace, so they need root.

Two more follow, with TLS and for twice as long, and without the watcher of `/`, which could not
follow a flood; they watch two volumes instead. *Heavy* has three shards, four lanes, a million files and 80,000 operations a
second. *Five rows* has `Q = 3`, the gateway, and disks in memory that can be filled.

## The checks can fail

- Thirty-one lies are told in a clean record, one at a time, and each must be caught under the right
  promise. This is part of every run.
- `--lie-about-disks` restarts rolled-back acceptors with `--trust-disk`. In 30 s the real cluster gave
  7,246 answers at times when it must be silent.

## Findings

1. **A watcher of `/` silently lost changes.** It missed up to a second of one volume, in every layout:
   540 changes in one run. A lane told watchers which partitions it spoke for from a cached map, which
   went stale when lanes traded a partition. The build that was checked predated d20964c, which
   clears that map. No build since has lost a change.
2. **A stall of one second aborted an operator's command.** The machine froze during `shard drain`, one
   round of status questions went unanswered, and the command quit with "no node answers" whatever its
   `--timeout`. It left the move under way, and so the log untrimmed. Once a command has reached the
   cluster it now waits out an outage. The check now freezes every node during each drain, which made
   the old build fail at the first try.
3. **"The newest 1,024 writes" of a session means numbers, not writes.** A script that used 1, 5000 and
   10^12 as `seq` got `session_expired` for a repeat of each once it had gone higher. Nothing ran twice.
   Counting writes instead would keep up to 1,024 answers in every partition that a session has touched,
   so the behaviour stayed, and the documents and `pipe --help` said it. The expectation was changed to
   match: old numbers must be refused, recent ones answered, and none run twice. That narrowed a promise
   (see below), so later [the system was changed](sessions-and-results.md#a-caller-that-numbers-its-own-writes)
   and the first expectation put back.
4. **`status --json` once listed an old membership,** without a replica that had been added, and so crashed
   the check. The likely cause, not confirmed: it starts from the first membership and asked just one node
   for the present one. It now tries four. If all fail, its `epoch` is lower than its nodes' own.

A wrong turn: finding 1 seemed to survive its fix, because the second run had used the old program.

## Counts

The run after these fixes, with 100 s of faults on a busy shared machine. Every promise held.

| Layout | Faults | Calls | Writes acknowledged | In doubt | Refused | Changes watched |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 51 | 138,862 | 51,583 | 461 | 605 | 60,294 |
| Plain | 43 | 145,818 | 56,519 | 509 | 315 | 65,676 |
| Three shards, TLS | 38 | 125,186 | 48,611 | 590 | 397 | 56,949 |
| 3×2 grid, two shards | 40 | 141,920 | 59,117 | 475 | 347 | 68,970 |

None of the earlier runs, at load averages of up to 160, showed a lost write, a stale read, a write that ran twice or differing digests.

## Not covered

On one machine: real power loss (a killed process keeps its unsynced writes), stepped clocks, packet
loss and delay. Anywhere: the limit of 262,144 waiting commands for two partitions, `no_space`, fairness,
how soon a session moves, grids with `Q = R` under load, renewing certificates, the gateway's feed and its
death, the key-value machine, S3, unknown versions of files and of the wire, a watcher that is over 8 MiB
behind when it resumes, the bounds in [security](../docs/limits.md#connections), and shards of much over 100 MB. Catching up is judged by answers alone: a premature vote that changes none would not be seen.

## Again at a2ee603

A second reviewer, who had written none of the system or of this check, repeated it after the
fixes of that time. Each run was made once, at a load average of about 47 on 32 cores, and none failed.

| Layout | Faults | Calls | Writes acknowledged | In doubt | Refused | Changes watched |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 59 | 169,750 | 63,030 | 409 | 441 | 73,005 |
| Plain | 49 | 173,876 | 64,003 | 336 | 363 | 74,699 |
| Three shards, TLS | 42 | 153,745 | 60,338 | 435 | 248 | 70,662 |
| 3×2 grid, two shards | 50 | 168,259 | 67,960 | 414 | 401 | 80,028 |

All 10,477 expectations were met, and all 16 lies caught. The 36 planted bugs still apply; they were
not run again.

`gridlog chaos --seconds 25` passed for nine seeds: 101 and 106 with the seed's own layout, 102 with
three shards, 103 with TLS, 104 plain, 105 on 3×2, 107 on 5×1, 108 on 2×2 and 109 on 3×3 with `Q = 3`.
In all, 227,154 writes and 124,717 reads were linearizable, and the digests agreed. The longest gap in
service was 2.6 s.

**Promises that the list above lacks.** That none depends on a clock: no run here changes one. That a
grid keeps serving with as many nodes down as its row in the guarantees says: only "any one" is
demanded, and only of three rows.

**A second opinion on finding 3.** The first expectation was a fair reading of "the newest 1,024
writes", which did not ask for consecutive numbers. The new one is as strict about running twice, but
weaker about what is kept. So this narrowed a promise, and did not correct a wrong test. After only
the writes 1, 1025 and 1026, a repeat of 1 is refused; after 5000, so is a first attempt at 3000. Both
get `session_expired`, which is truthful, and a caller that counts 1, 2, 3 gets all that was promised.
The reviewer thought the reason for leaving it sound. It has since been fixed.

## On separate machines

`run record`, `reread` and `check`, with TLS and three shards, through real power cuts and a destroyed
machine ([the faults](figures-on-many-machines.md#power-cuts)), at `a2ee603`.

The first run lost nothing and gave no wrong answer, but failed "keeps working": the watcher of `/` never
reached the end of the feed. It had fallen behind at a steady pace from the start, faults or none. The
harness starts a new `gridlog watch` every thousand changes or so, and could not keep up with 4,600
writes a second; one long-lived `watch` on the same cluster kept up with 13,800, and read 100,000 kept
changes in 1.2 s. Why each start took about 0.4 s was not traced.

So the harness now takes one long read when it is behind. An independent review found that the first
version of this resumed ten times less often, and it was tightened. With the same faults and load, every
promise held: for 78,466 calls under the first version, and 72,280 under the second.

A second review judged the tightened harness **not quite as strict** in one respect. Its judging is
unchanged, and so is all else until it falls behind, but from then on it resumes about once in 3,700
changes, not once in 1,000.

## Again at 29ff543

`tools/outside-check/run` at `29ff543`, once: four layouts, 209 faults, 644,748 calls and 248,545
acknowledged writes. Every promise held, and all 16 doctored records were caught.

## A third reviewer

Somebody who had written none of the system or of this check read both lists again. The judging was
sound, but the check was weaker than the promises. Its sessions left gaps only when nothing failed, and
had one write in flight. Its state was small, and no fault was aimed at a compaction. And a watcher
that was told `trimmed` just began again, so a feed that forgot everything in a restart would have
passed. The second table above closes these. With `--lie-about-disks`, the default layout and the five
rows still fail, 8,217 and 11,294 times.

No run failed. Each met all 10,489 expectations and caught all 21 lies.

| Commit | Layouts | Faults | Calls | Writes acknowledged | Compactions | Killed overwriting an image |
| --- | --- | --- | --- | --- | --- | --- |
| `9a7cc37` | All six | 308 | 836,978 | 368,909 | 1,259 | 10 |
| `56cf63b` | All six | 195 | 351,094 | 170,297 | 1,131 | 10 |
| `56cf63b` | The first four | 193 | 594,496 | 260,151 | 243 | 0 |
| `3211221`, after some tidying | All six | 284 | 534,773 | 260,088 | 1,273 | 10 |

The third was made because other work had starved those layouts in the second: one got through only 13
faults. In the first run, one of three tries at filling the acceptors' disks did not stop writes,
probably since a flood had left them spare segments.

Then on three servers at `56cf63b`, with TLS, three shards, three lanes and 600,000 files:

| Load | Faults | Calls | Writes acknowledged |
| --- | --- | --- | --- |
| 20,000 a second for 270 s | Power cut on one server twice, and on all five times, once 1.2 s after they had started again. A two-way and a one-way partition. Wall clocks 20 minutes on, and back. 1% loss, with delay. A server destroyed, and an empty one given its name at another address | 224,154 | 111,350 |
| 150,000 a second for 100 s | Power cut on all three times | 65,799 | 32,802 |

After one more cut of all, both records were read back. Every promise held. Before each cut but three,
the check tried to freeze a replica in the middle of overwriting a spare image. Under the first load
compactions were rare, and it caught only two; hence the second, where it caught one on every server
each time.

## A fourth reviewer

Another reviewer repeated the check at `0c95020`, after the fix to when a replica lends its checkpoint.
Each run was made once. On one machine, all six layouts held: 344 faults, 1,571,527 calls, 1,684
compactions, 11 kills while overwriting an image, all 10,489 expectations and all 21 lies. Then on three
servers, laid out as above:

| Load | Faults | Calls | Writes acknowledged | Verdict |
| --- | --- | --- | --- | --- |
| 20,000 a second for 270 s | Power cut on each server, one of which came back with an empty disk, and on all four times. Partitions, clocks and loss as above | 187,916 | 93,745 | Held |
| 150,000 a second for 100 s | Power cut on all three times, each with a replica frozen while overwriting an image. After the second, one disk was empty | 77,396 | 38,113 | **Failed** |

Between the two, with no load, all were cut and another disk emptied. After a last cut of all, both
records were read back, and nothing was missing.

**The failure.** The watcher of `/` was told `trimmed` after 95 s, and its new watch did not reach the end
in time. Nothing else was broken, and the watcher of one volume missed nothing. `run record` always
watches `/`; the earlier run at this load had left that watcher out, as the heavy layout does.

It read about 12,000 changes a second of 35,000, from the start and before any fault, and was 2.05 million
behind when refused. Afterwards, on the idle cluster, a bare `gridlog watch /` read 1.5 million in 10 s, so the
slow part seems to be the check. The newest two million changes were still there, through all the cuts.
Of them 163 MiB were the busiest shard's, where a lane may keep 85 MiB, and of the 22 busiest volumes only
that shard's had lost any. This fits [the documented limit](../docs/change-feed.md#what-is-kept), though no lane's own use was
seen. The run was not repeated, and so a watch of `/` that keeps up through faults at this load was left untried.

It did show a weakness. Replicas keep different amounts, and a watcher took the first `trimmed` as final:
for one volume and position, three to five tries of six were refused, and the others were not.

**A review of the third reviewer's changes (`496a85e`).** They are stricter, but for one answer. So that a
writer without a token may be refused, `check_registers` now accepts `lease_held` from any call without a
token on a leased file. That includes a `stat`, which the old check caught, and it does not ask whether
there was a lease. No `stat` in the two records above had that answer. No old limit, timing or lie was loosened.

## A fifth reviewer

Somebody who had written none of the system mended both faults of the check.

**`lease_held`.** Three doctored records passed the old check: a `stat` refused for a lease, and a write and
an acquire refused between one lease's release and the next one's request. All three now fail. A term
gives no latest end, since a failover may lengthen it, so a lease counts as over once it was released, its
holder was fenced, or a later acquire or write without a token passed. An acquire left in doubt could take
effect at any time, and would excuse every later refusal. So the feed is asked which of them did, and where.

**The watcher was the slow part, not the system.** The failure came back on one busy machine, with three
shards, TLS and 150,000 operations a second, of which 34,500 were writes. All of these ran at once:

| Reader of `/` | Pace |
| --- | --- |
| `gridlog watch --json` into a file, from the present | Kept up, on 12% of a core |
| The same with 300,000 changes to catch up on, into `/dev/null` | 109,000 a second |
| And into a file | 128,000 a second |
| The check's | Over 10 s behind, and never reached the end |

A watch gets one page from each lane in a round trip, so its pace falls as reads slow down. Here
they took 8.5 ms at the median, and in the failed run 14.

The check parsed each change in a thread that shared Python with 25 clients, and between processes that each
took 0.2 s to start and read. Now one watch writes straight to a file, which is judged at the end. Short watches still
resume after 50 or 2,000 changes, however far behind, and every byte that they print must be the long
one's, the background load's changes included. Once 8 MiB behind they leap ahead, so under heavy load
they read only samples. `trimmed` fails the run from either kind, and so now does any other error but an outage at opening.
A stand-in for `gridlog` that dropped a change on resuming was caught.

Each run was made once, on one machine at load averages of 25 to 55, and every promise held:

| Run | Faults | Calls | Changes watched | Resumptions |
| --- | --- | --- | --- | --- |
| Three shards with TLS, at 150,000 a second for 100 s | 33 | 187,548 | 3,320,339 | 852 |
| All six layouts | 306 | 932,247 | 789,161 | 812 |

The second also met all 10,554 expectations, and caught all 31 lies.

## A sixth reviewer, at 8f93987

Somebody who had written none of the system or of this check held the documents against the lists above.
The six promises and the one on leases are unchanged. These are new or changed since `a4edd22`:

| Promise | Check |
| --- | --- |
| `trimmed` means that no replica within reach keeps the changes | By hand, below. The tool fails on any `trimmed`, but does not make replicas differ |
| A replica that is far behind reads a peer's journal, and the peer compacts meanwhile | By answers and digests, after wiped, old and frozen replicas |
| Releases with different wire versions refuse each other | Not from outside; cli `both_ends_of_a_connection_refuse_an_unknown_wire_version` |
| A full shard grows again a tenth below its limit | Not from outside; cli `a_full_shard_refuses_to_grow_stays_within_its_memory_and_grows_again_after_deletes` |
| A failed batcher's sessions are dealt evenly | Not from outside; client `the_few_sessions_whose_home_has_died_are_dealt_evenly_among_the_other_batchers` |
| The bounds on a move's backlog and on unsent halves | Not from outside |

Each run was made once, with the tool unchanged. These were on 24 cores of one machine whose load average was 40 to 47.
Every promise held.

| Layout | Faults | Calls | Writes acknowledged | In doubt | Refused | Changes watched |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 60 | 227,613 | 84,650 | 1,405 | 640 | 193,781 |
| Plain | 49 | 219,044 | 83,264 | 1,471 | 472 | 199,631 |
| Three shards, TLS | 47 | 209,983 | 80,219 | 1,502 | 439 | 193,618 |
| 3×2 grid, two shards | 50 | 219,427 | 87,559 | 1,582 | 487 | 202,928 |
| Heavy | 61 | 377,347 | 154,064 | 2,888 | 696 | 78,242 |
| Five rows | 79 | 233,383 | 121,138 | 3,726 | 1,411 | 63,783 |
| Three shards, TLS, offered 150,000 a second | 33 | 182,165 | 74,679 | 1,269 | 442 | 3,292,056 |

The first six are `tools/outside-check/run`. It had 1,629 compactions and 13 kills while overwriting an image,
met all 10,554 expectations and caught all 31 lies. In the last, 138,574 a second were answered, none wrongly,
and the watch of `/` kept up through 778 resumptions.

**`trimmed`, by hand.** Two replicas of three had `feed_mib = 1`, and `/` was watched during 8,000 creates with
long paths. Ten watches from before them, of `/` and of the volume, each gave every change. With the third
replica killed all ten got `trimmed`, and after its restart all ten were whole again. The script was wrong
at first: it spoiled the configuration, and then asked for the history of `/` when only the volume had been
watched, which is rightly `trimmed`.

**With real power loss.** Only two machines could be had, of 8 cores each. One ran all 20 nodes, with TLS, three
shards, three lanes and 600,000 files, and the other the load and the recorder. So every cut took all nodes at once.

| Load | Faults | Calls | Writes acknowledged | Changes watched |
| --- | --- | --- | --- | --- |
| 20,000 a second for 270 s | 7 power cuts, one of them 2 s after a start. After another, an acceptor and a replica of each shard had empty disks. Wall clock 20 minutes on, and back. Between clients and nodes, a two-way and a one-way partition, and 1% loss with delay | 372,823 | 169,554 | 1,206,106 |
| 150,000 a second for 100 s | 3 power cuts, at about 22, 53 and 77 s. The first and third came with one and three replicas frozen while overwriting an image. After the second, disks were empty as above | 117,305 | 54,705 | 3,246,843 |

After one more cut both records were read back. Every promise held, the load had no wrong answer, the digests agreed,
and no node exited by itself. The watch of `/`, which failed under the second load at `0c95020`, reached the end.
Before three other cuts the check looked for a replica to freeze, and found none.

Power loss on some nodes while others serve, and clocks that differ or packets that are lost *between* nodes, need three
servers. The next reviewer had them.

## A seventh reviewer, on three servers

Somebody who had written none of the system or of this check ran `8f93987` on three servers of 4 cores, with TLS, three shards,
three lanes and 600,000 files. The load and the recorder had a machine each. Each run was made once, with the tool unchanged.

| Load | Faults | Calls | Writes acknowledged | Changes watched |
| --- | --- | --- | --- | --- |
| 20,000 a second for 270 s | Power cut on each server, one of which came back with an empty disk, and on all four times: once 2 s after a start, and once with a replica frozen while overwriting an image. A two-way and a one-way partition between servers. 1% loss, with delay. All servers' wall clocks 20 minutes on, and back | 233,403 | 110,314 | 1,236,837 |
| 150,000 a second for 100 s | Power cut on all at 26 s, with a replica frozen on every server; at 66 s, after which one disk was empty; and at 107 s, just after the load, with one frozen | 60,300 | 29,804 | 3,239,827 |
| 20,000 a second for 60 s | One server's wall clock 20 minutes ahead and another's 20 behind. Meanwhile, a power cut on each of those two, and then on two servers together | 41,845 | 20,431 | 289,949 |

The third run is new: the first steps all servers' clocks together, so they differ only from the clients'.

After one more cut of all, the three records were read back. Every promise that a record can show held, the load had no wrong answer, all nine
replicas' digests agreed, and no node exited by itself. The watch of `/` reached the end each time. These runs had no backup, move or change of membership.

With one server off or cut off, the recorded clients never went more than 0.5 s without an acknowledged write. With two or three off, the
gap was the outage and at most 4 s more. The load was refused 12%, 8% and 7% of its requests.

## An eighth reviewer, after the fixes for settings and tenants

Somebody who had written none of the system or of this check held the documents against the lists above.
Those promises still stand, and are checked as before. `lease_held` has been judged strictly since
[the fifth review](#a-fifth-reviewer), and a `stat` with that answer is one of the doctored records.
These promises are new since release 0.1.0 (`06ad6d2`), and are judged under load and faults:

| Promise | Check |
| --- | --- |
| No node's settings decide a result | In the layout *mixed settings*, every start of a node draws nine settings afresh, among them its lanes, its memory limit, a `patience_ms` of 20 to 400 and a `session_ttl_s` of 1 to 10,000. All other checks must hold, and the log must be trimmed |
| `gridlog settings` changes the TTL while the cluster serves, and open sessions keep their term | The TTL drops to 2 s and rises again, sometimes with a crash in the way. Then all replicas restart and replay. No session may expire within two thirds of the lowest TTL that it can have been opened with, and some must expire |
| No write runs after its session has expired or been closed | Three clients use short sessions, and close them through the gateway while a write is in flight. A later write must be refused, and absent from the last listing and the backup |
| A second format is refused, or counts as an empty disk | A wiped acceptor is formatted while its peers serve, which must fail. One is formatted with no network, and left with a peer that missed writes: nothing may be answered |
| Membership commands may race | `member replace` runs beside `shard drain` of the same shard. Both must end, the shard must stay gone, and the cluster must be whole |
| An import survives a crash, and a name cannot forge an entry | 500,000 names that hold a newline and a forged record are imported through a crash. The volume's names and bytes must be exact |
| One tenant cannot use another's volumes or sessions, or take all sessions or memory | In the layout *tenants*, with TLS and a limit of 64 MiB, a greedy tenant must meet `no_space` and its share of sessions. It also lengthens names, renames between volumes and trespasses. Each trespass is denied, no recorded client gets `no_space`, and a new client succeeds at its first try |
| Each process stays within its stated memory | In that layout, the kernel's peak for each process is read before it is killed, and held to the sum in [security](../docs/memory.md#the-most-memory-that-a-node-takes) |
| A backup of release 0.1.0 is restored whole | In the layout *upgrade*, that release runs under load and faults. This one restores its backup, which is judged as any other |

These are tried without load, as 93 expectations (`run lifecycle`):

- A cluster made or restored with `--base-port` resumes, and keeps its TTL. A TTL out of range is refused.
- A client, a node and a restore of another state machine are refused. So are the folders and nodes of release 0.1.0. No folder changes.
- An import refuses a listing that has newlines or is cut off, and fails if it drops an entry unless that is allowed.
- A tenant at its share of sessions stops nobody else, and its commands give their sessions back.
- A wiped host of a live cluster is refused `--format`, and catches up without it.
- When the log begins again, a replica of the earlier one answers nothing, `status` says so, and `verify` fails.

```sh
tools/outside-check/run all --old-gridlog PROGRAM      # about eleven minutes; PROGRAM is release 0.1.0
```

**The new checks can fail.** There are eight more doctored records, 39 in all. And release 0.1.0 failed *mixed settings*
within three faults: its replicas diverged, and the record broke order, at-most-once, linearizability and the feed.
The same trial of *tenants* showed nothing, since the greedy tenant never filled that release's memory. So the
checks of isolation and memory have been seen to fail only on doctored records.

**Faults of the check itself.** A first short trial failed twice, and neither was the system's doing. The check took a
`denied` during an outage for an answer without a quorum, although a batcher decides that from the certificate alone. Only
the greedy tenant's `denied` is now excused. And it gave `bench` a fractional number of seconds. Two new faults
were also too gentle in the run at `9901b07`: the import ended before its crash, and in the trial `member replace` always won its race.
The import is now 25 times as large, and half of the new replicas start late.

### The runs

Each was made once, with a release build. On one busy machine, with all nine layouts:

| Commit | Faults | Calls | Writes acknowledged | Verdict |
| --- | --- | --- | --- | --- |
| `9901b07` | 420 | 969,162 | 456,921 | Held |
| `810d862` | 525 | 1,850,975 | 785,813 | Held |
| `d0b4a46`, after the last fixes | 468 | 1,305,075 | 609,396 | Held |

Each also met all 10,648 expectations and caught all 39 lies. Beside the greedy tenant, the largest replica
of the three runs took 109, 133 and 122 MiB of the 206 allowed, and no other process took over 60.

The acceptors' disk format has changed, so real power cuts were repeated, on three servers of 4 cores with TLS, three shards
and 600,000 files. A fourth machine ran the load and the recorder. Each start of a server drew its own lanes, `patience_ms`,
`journal_floor_kib` and `session_ttl_s`.

- *At 20,000 a second for 195 s:* a power cut on each server. The third came back wiped, was refused `--format`, and started
  without it. Five cuts of all: one 2 s after a start, one about a second after a change of the TTL, and one after which a disk was empty.
  A two-way and a one-way partition.
- *At 150,000 a second for 80 s:* two cuts of all, and one of one server.

After one more cut of all, both records were read back.

| Commit | Load | Calls | Writes acknowledged | Changes watched | Verdict |
| --- | --- | --- | --- | --- | --- |
| `9901b07` | 20,000 | 229,693 | 110,551 | 962,144 | Held |
| `9901b07` | 150,000 | 60,904 | 30,843 | 2,475,638 | Held |
| `d0b4a46` | 20,000 | 237,452 | 109,575 | 960,684 | Held |
| `d0b4a46` | 150,000 | 77,857 | 37,010 | 2,524,975 | Held |

The load had no wrong answer, and all nine replicas' digests agreed. With one server off or cut off, the recorded clients
never went more than 0.7 s without an acknowledged write. With all three off for 3 s, the gap was 3.7 to 6.5 s.

### Still not covered

The [earlier list](#not-covered) stands, except for `no_space`, the bound on memory, and the versions of release 0.1.0. Besides:

- The greedy tenant has only the command line, with one request in flight on each connection. It does not reach its share of stored
  results, the limits on unfinished transactions or the read budget, and it sends no raw frames. `gridlog drill hostile-tenant` is for those.
- The quiet tenant's latency is not judged, since the machine was shared. Nor is the gateway's memory, or a replica's during a move.
- No custom state machine was run. The key-value machine stood in for another name.
- No backup of release 0.1.0 was taken with a wrong `session_ttl_s`.
- The power cuts were not aimed at checkpoints, and had no change of members, stepped clock or packet loss beside them.

## A ninth reviewer, after volumes were spread

Somebody who had written none of the system or of this check listed what the documents promise of spread volumes, the short
write path, hedged reads and sidecars. Three layouts were added, each with 20 more clients and all its background load in one volume:

| Layout | What is special |
| --- | --- |
| *Spread* | Three shards with `auto-split` at `stress`, so that ranges are split, moved and merged all the time |
| *Sidecars* | The same on two shards, with TLS and two sidecars. Each node has a loopback address of its own, since nodes on one host do not hedge |
| *One tree* | The usual limits, a million files and 60,000 operations a second, with floods |

In all three, `gridlog split` runs several times a second on the directories in use, and every earlier client and fault takes part.

| Promise | Check |
| --- | --- |
| Where entries live shows in no answer | All the earlier checks, unchanged, on volumes that are spread |
| A page is of one moment, however many partitions it joins | One client renames a directory's 24 files in turn, to scattered names. The directory follows from the number of steps, so each page, with its `more`, must fit one rising step. IDs must stay |
| A directory moves between volumes whole, at one moment | Two circle four volumes, and one is too large to copy. Listings and use on both sides must fit one rising hop. Their files, IDs and quotas must stay, and a file inside is a register that is written meanwhile |
| Quotas on split directories are exact | Four writers without identities fill and empty a nested limit of 48 files, so escrow is granted and taken back. Each success, refusal and use must fit the files that could have been there |
| `quota_get` counts afresh | Three clients each create a file in one directory and then ask for its use |
| The feed of a spread volume is that of one that is not | The long watches must have each of the writes above once and in order, and nothing for a split, transfer or merge. A volume is split, emptied and left to merge, and then watched from before all that |
| A backup of a spread volume is one moment | It is restored to another layout and judged as a read. Each moving directory is in it once, and each use equals its listing |
| Transfers survive faults | While a split runs, a shard is frozen past the transactions' timeout, or killed and brought back with an old, empty or damaged disk first. Or everything is killed, or the planner's node is frozen |
| Nothing waits for a sidecar, and it has nothing to keep | One or both are killed and wiped, frozen, or cut off from the cluster. Clients must be served meanwhile, and go back to a sidecar afterwards |
| Hedged reads and second answers change no answer | Nodes of each role keep stalling for 10 to 60 ms. One replica of each shard is frozen while another hears reads but not the log |
| The short path changes no answer | It is the default in every layout. In *mixed settings* each start of a node draws it on or off |
| A large directory can be renamed to any depth | Without load: to a path of 2,048 names in another volume, and back |

Answers are judged from the clients' record alone. The cluster's counters are used only to fail a run that proves too little:
one with no splits, merges, hedges or second answers, or in which a recorded volume was never on two shards.

**The new checks can fail.** There are 25 more doctored records, 64 in all. Six of the [planted bugs](planted-bugs.md) were also run on real clusters, for 30 to 50 s each:

| Planted bug | Caught as |
| --- | --- |
| `page-passes-over-a-gap` | 79 pages that fit no step |
| `numbered-write-leaves-home` | 4,198 violations of at most once |
| `transfer-locks-no-range` | A shard's replicas stop on a broken invariant |
| `hedge-drops-watermark` | Missed at first. With the fault that makes a replica lag: stale reads, pages and use |
| `refusal-from-an-old-count` | Missed at first. In a second run, two wrong counts, so this one is caught only sometimes |
| `home-answers-for-spread-topic` | Missed at first. With the volume that merges again: 12 of 18 replays had gaps |

The three misses are why the lagging replica, the clients that count their own writes and the merging volume exist. All the doctored records
had been caught by then: they show that a checker can fail, but not that the clients and faults reach the case.

**Faults of the check itself.** The first trials found no fault in the system, and these in the check:

- It took session IDs for log positions, which they [no longer are](keeping-logs-apart.md). It now requires one offset that puts them in order with all other IDs and tokens.
- It gave release 0.1.0 a workload file with settings that this release has added.
- It gave the deepest rename one timeout of 30 s, and that ran out at a load average of 300. The rename splits its 2,046 ancestors one trip at a time, and a
  repeat goes on from where the last attempt stopped. It took 7 s at a load average of 260. The check now repeats it only while the number of split directories rises.
- One cluster did not resume on its fixed ports, and the check had discarded the reason. Other clusters on the machine were taking ports, but that was not
  confirmed as the cause. Those trials now have a network of their own, and keep the reason.
- A frozen leader died of `SIGHUP`, in the second in which the shell that had started the check ended. Later runs had a session of their own, and it did not recur.

### The runs

The first whole run was of `41b511d`, at load averages of 140 to 330 on 32 cores, before the three additions above. Eleven layouts had 365 faults
and 686,187 calls, and no answer broke a promise. The run still failed, for the second, third and fourth faults of the check, and because the greedy tenant
opened only 4,357 sessions on so slow a machine and never reached its share. That layout was left as it is.

The three new layouts then held at `eb3c5d9`, with 192 faults and 769,964 calls.

**After the last fixes, the whole check was run once on a release build of `de49fa7`, and passed.** It took ten and a half minutes, on a
shared machine whose load average was 55 at the start and 51 at the end.

| Layout | Faults | Calls | Writes acknowledged | In doubt | Refused | Changes watched |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 45 | 77,366 | 36,240 | 574 | 580 | 142,977 |
| Plain | 38 | 75,586 | 34,674 | 755 | 488 | 144,163 |
| Three shards, TLS | 31 | 58,766 | 28,129 | 404 | 272 | 132,528 |
| 3×2 grid, two shards | 40 | 66,618 | 33,323 | 574 | 323 | 147,088 |
| Heavy | 57 | 216,943 | 97,961 | 1,524 | 752 | 45,444 |
| Five rows | 70 | 152,323 | 71,355 | 3,025 | 1,400 | 33,067 |
| Mixed settings | 58 | 203,873 | 87,951 | 1,403 | 759 | 300,359 |
| Tenants | 79 | 103,318 | 50,192 | 2,869 | 1,588 | 23,574 |
| Upgrade | 12 | 23,561 | 11,460 | 153 | 160 | 46,009 |
| Spread | 78 | 213,998 | 97,456 | 1,455 | 1,549 | 346,777 |
| Sidecars | 65 | 191,700 | 89,947 | 1,301 | 1,431 | 334,918 |
| One tree | 68 | 211,694 | 100,147 | 1,435 | 1,693 | 59,898 |
| All | 641 | 1,595,746 | 738,835 | 15,472 | 10,995 | 1,756,802 |

It met all 15,570 expectations and caught all 64 lies. The background load had no wrong answer, and the greedy tenant reached both of its limits.
*Spread* and *Sidecars* counted at least 23,564 splits, 23,752 merges and 146,303 transfers by the planner, and *Sidecars* 17,358 hedged reads.
In *One tree* the planner was seen to make only 222 transfers, so that layout rests on its 355 forced splits and says little about the planner under load.

The simulator then found [a bug in state transfers](bugs-found-by-simulation.md#two-state-transfers-mixed-on-one-disk), which this check had not reached.
After its fix the whole check was repeated, at `31bacb1`, and passed: 679 faults, 1,785,154 calls and 837,654 acknowledged writes.

### Still not covered

- The gateway with spread volumes, a greedy tenant beside one, and a shard that runs out of memory while the planner spreads.
- The limits of the routing table, pages over more than 16 owners, imports into a split volume, and uneven restores.
- A lease inside a directory that moves between volumes is tried only without load.
- No latency is judged, and so neither is the gap during a transfer or a sidecar's failover.
- Real power loss has not been repeated since the short path became the default.
