# Tenants, watchers and backups in the simulator

An independent review found that three parts which decide things were outside the simulator:
authorization, the change feed and backups. Each had tests with real processes, but none ran under
thousands of fault schedules. The reason was the same for all: the logic sat beside sockets or a
tokio clock, so the simulator could not call it.

## Getting the code in

Authorization moved from the node's driver into the protocol's `Host`. The driver only turns a
certificate into `Credentials`.

The feed's cursor and the taking of a backup are async functions. There were three ways to go:

| Option | Why or why not |
| --- | --- |
| Rewrite them as state machines, like the client's session | The house style, but each is a few nested retry loops, which read well as they are and badly as states |
| Run tokio with a paused clock and simulated sockets | A second scheduler and a second clock beside the simulator's own |
| **Put their network and clock behind a trait, and let the simulator poll the futures** | Chosen. `Reader` and `Source` have five methods each, and the logic did not change |

The price is that the real implementations of those two traits stay outside: the operator's
connections, and the hedged search for a membership. A restore also replays on real threads, though
its result does not depend on them.

## What is checked

A quarter of the seeds have a tenant, a quarter take backups, and about 44% have watchers.

- **Authorization.** Every client has its own principal, and a third go through a gateway on half of
  their connections. The tenant has a grant for some volumes and knows by construction which of its
  requests are allowed. It tries other volumes, false routes, renames across the boundary, watches,
  operators' orders, `ActFor`, and its victim's session. A forbidden request must never run or be
  answered, an allowed one must never be denied, and no session may end early. It also attaches to its
  victim's connection, and must hear nothing. It sends no request after that: a connection's ID is a
  secret, and whoever knows it can have answers sent there.
- **The feed.** Each page must hold exactly the matching commands that ran in its range, in order.
  The whole of each watch is checked again at the end, since a cross-partition command may run after a
  watcher has passed its position. A watcher may be told that changes are gone only in a seed with small
  buffers, and after the faults it must catch up.
- **Backups.** The last position of the backup's slot is worked out from the chosen log, and must cover
  all that any client had been told when the backup began. Each backup is restored onto another number
  of shards, a cluster is started on those disks, and every partition must read back as it was at that
  position. Loading the files alone would not do: a cross-partition command that was under way must be
  finished by the new cluster, just as the old one finished it.

None of the three found a bug in the code: seeds 0 to 1999 and 10,000 to 17,999 all pass.

## How often each path is reached

Seeds 0 to 1999.

| Path | Seeds | Times |
| --- | --- | --- |
| A tenant's read or write is served; is denied | 390; 424 | 2,296; 3,096 |
| Its watch is denied; its order is | 341; 369 | 969; 1,185 |
| It uses its victim's session; attaches to its connection | 322; 385 | 1,152; 1,294 |
| A watch is opened; resumed from a position | 840; 310 | 1,113; 600 |
| A change is seen | 598 | 12,279 |
| A page is cut short; is served during a move | 324; 195 | 5,129; 7,343 |
| One replica lacks changes; the watcher is told that they are gone | 121; 112 | 911; 168 |
| A backup completes during the faults; after them | 220; 441 | 291; 831 |
| It meets a move; stalls; has a file replaced under it | 102; 56; 4 | 258; 58; 4 |
| A backup is restored; with a cross-partition command under way | 465; 79 | 1,121; 106 |

The replaced file is rare enough to have a script of its own.

## Planted bugs

Seeds that failed, of 2,000. They were counted over several commits, while the simulator was changing.

| Bug | Seeds | Bug | Seeds |
| --- | --- | --- | --- |
| `any-volume` | 403 | `feed-forgets-on-renewal` | 212 |
| `orders-from-anybody` | 349 | `watcher-ignores-shortest-page` | 251 |
| `anybody-acts-for-others` | 299 | `watcher-asks-one-lane` | 322 |
| `gateway-acts-for-nobody` | 583 | `backup-misses-recent-writes` | 349 |
| `false-route` | 210 | `backup-of-many-slots` | 33 |
| `rename-into-any-volume` | 136 | `backup-overruns-its-slot` | 412 |
| `watch-any-scope` | 215 | `backup-misses-move-in-files` | 17 |
| `write-in-anothers-session` | 287 | `backup-misses-move-in-journal` | 9 |
| `renew-anothers-session` | 265 | `backup-from-unsettled-replica` | 4 |
| `feed-passes-waiting-command` | 210 | `restore-keeps-departed-partitions` | 3 |
| `feed-hides-a-loss` | 131 | `restore-overwrites-packs` | 283 |
| `feed-skips-at-a-cut` | 349 | | |

Three survived the first attempt:

- **Both that miss a move.** A backup compares the placement at its start and its end, and that
  caught every move first. The two checks matter when the node that gives the membership is out of date,
  which simulated nodes seldom were for long. Now backups are often told an old membership on purpose.
- **A restore that forgets which cross-partition commands are open.** That was our mistake: the table only
  bounds how many there may be, so forgetting it changes no state. We dropped that bug.

No watcher was ever a whole page behind, so the cost of a page became part of the executor's tuning.

## Two tests that tested nothing

A seed stands for another run as soon as one message or one random draw changes. The test that replayed
seed 10759805 asserted only that it passed, and it passed with the old fault budget too. It is now a
script: a replica's damage goes unnoticed, it restarts, and the budget must refuse a second bad disk
until the replica holds all that it had reported. With the old budget it fails ("good at 827, but it
reported 945"), and it also fails if no replica comes back with less than it had reported.

Seed 3157230 stood for changes of membership that set off ever more. Its test checked that the seed
still changed shards, but not that it ran away. It is now a script that must stop exactly at the limit.

No other test pins a seed for the sake of one situation. The rest sweep a range, or use a seed only to
be repeatable.
