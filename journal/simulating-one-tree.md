# Simulating one tree

## The problem

[One tree](one-tree.md) was first tested on real lanes with a toy log. That left out all that lies between a
client and a lane: sessions, batchers, elections, checkpoints, catch-up, moves between shards, the change feed's
cursor, backups and the planner. [The simulator](simulator.md) had all of those, but its state machine is a hash
chain. It never split anything, and it never asked whether the namespace's answers were right.

`gridlog-sim --tree` now runs the namespace itself, on the same layouts and under the same faults. The ordinary
seeds are as they were.

## What runs

| Actor | What it does |
| --- | --- |
| Callers | Run the library's `Operation` for each call, with tiny limits. They number a quarter of their writes, repeat each other's, and give some calls only a few milliseconds |
| A pipeline | Sends through the library's `Router`, whose first attempts take a path of their own |
| The planner | Is the production one, mostly in `stress` mode. It is dropped at random and started again, and sometimes there are two |
| A shuffler | Splits, transfers and merges at random, by routing tables that are often stale |
| Watchers and backups | Are the ordinary ones. Each backup is restored onto another number of shards, and is then written to and read back |

In a quarter of the seeds two volumes share a home partition. In 30% the clients are a tenant with rights to only
its own volumes, who must never be denied a step that routing needs.

## How it is judged

Shards run at their own pace, so the order of the writes is known only at the end of a run.

1. **Writes** run on the reference model in the order of their commit points. Each must have the outcome that it
   really had. The model counts usage afresh each time, so this checks that quotas are exact.
2. **Reads** need no search once that order is known. We take the answers in the order in which they were given, and
   put each at the earliest state that explains it and follows everything that had returned before the call. A
   refusal for quota may rest on an earlier count, so it is placed as a read is.
3. **Partitions** report a copy of themselves after every call, which is cheap because copies share their memory.
   After every transaction, and a quarter of the other writes, the copies of that position must pass `check_invariants`.
   Their logical digest must equal that of partitions which ran the same writes unsplit.
4. **Watchers** must see exactly the changes of those writes, in order.
5. **After the faults**, every operation that a caller tries must be answered, every transaction must end, and no
   reservation or count may remain.

The oracle must know which call a command belongs to. We saw two ways.

| Option | Why, or why not |
| --- | --- |
| Put a number in front of each command, as the lane-level test does | The router hands commands straight to the session, so it could not be used. The check of rights and the planner's samples would need the number taken off |
| Know a write by its contents, and never have two equal ones open (chosen) | Every byte is as in production. A late repeat could be taken for a later, equal write, but then that one is found to run twice, unless it never runs |

## What it reaches

Of the 3,000 seeds from 60,000, which answered 619,000 calls between them:

| Path | Seeds | Times |
| --- | ---: | ---: |
| A split | 2,082 | 28,158 |
| A range transfer | 1,599 | 47,454 |
| A range transfer by the planner | 393 | 7,236 |
| A merge | 972 | 5,966 |
| A rename that had to split its directory first | 927 | |
| A directory with entries moved between volumes by four or more partitions | 235 | 388 |
| A write that lacked escrow, or something else of the home partition's | 1,750 | |
| A refusal for quota that was right at its count, and no longer at its commit point | 166 | 267 |
| A page joined from several owners | 1,512 | |
| A numbered write repeated | 2,044 | 31,163 |
| A move between shards finished | 179 | 241 |
| A backup restored | 538 | 1,228 |

`crates/testing/sim/tests/tree.rs` fails if its 600 seeds miss any of 48 such paths. Of [27 planted bugs](one-tree-traps.md),
300 seeds find 22.

Our first scenarios used the ordinary mix of faults. The cluster was then down for so much of each run that the
planner split something in only 7 of 88 seeds. Half of the seeds now have fair weather, and faults come up to four times
further apart.

A seed takes about 90 ms of a core (300 seeds, a release build, a busy machine), so a million take about 25 core-hours. The profile
is flat: the time goes to simulating the cluster's messages, and not to the oracle.

## What it found

We expected wrong answers from the new code, and have had none. The one failure so far was in older code:
[spare sessions](bugs-found-by-simulation.md#spare-sessions).

At commit `dd1976f`, after that fix, `gridlog-sim --tree --from 1000000` ran 210,000 seeds, and one failed. In seed 1128551 a node
left the only log after a power cut. That is no fault of the tree, and looks like the faults of log inquiries that
[a review](bugs-found-by-review.md) then mended. At `de49fa7`, 100,000 seeds from 2000000 passed. The aim of a million has not been reached.

Until commit `949bdb3` the simulator's wrapper left out several methods of the namespace, so those runs charged memory
to partitions and not to volumes, and paced the planner's votes as a tenant's. With every method forwarded, 68,000 more seeds passed.
Clippy now refuses a wrapper that leaves one out.

It does not reach the limits that no command carries: transfers of 512 KiB, 480 holders, or a grant of 4,096 names
used up. The namespace's own tests cover those. The partitions of a restored cluster are judged only by their answers.

## With real processes

`gridlog chaos --split` sets `auto-split` to `stress`, gives each team of clients a shuffler, and lowers some
clients' limits. `gridlog history record --split` does the last two on any cluster. The judge is unchanged, because no
answer may show the layout.

We ran `gridlog chaos --split` with 24 seeds, for 20 or 25 s each, and all passed. The judge saw 175,000 writes and
97,000 reads. The shufflers made 10,176 splits, 2,254 merges and 19,545 transfers, and a fault left them in doubt about
92 more transfers.

The very first run failed, by our mistake. We had given a routing table of two directories to a caller that repeats
each write until it is answered. Its rename was rightly refused, for ever. That limit now goes to callers that give up.
