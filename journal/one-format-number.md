# One format number

## The problem

Until format 3, a change to stored data meant a backup, a full stop, a restore and new certificates for every client. Tried as a new user would,
that was the second reason not to adopt gridlog. The code had five ways to say "old": a version for each kind of file, `Rules` in a command's
`Moment`, `Era` in the global state, the wire version, and the manifest's version. None of them could change while a log ran.

Several changes that were about to be made alter what a command does, such as how an entry's version is chosen. They needed one switch.

## Options

| Option | For | Against | Outcome |
| --- | --- | --- | --- |
| Convert each folder alone, at its first start | No protocol | Replicas stop at different slots, and acceptors hold acknowledged writes beyond them. One replica would run a slot under the old rules, and another under the new | Wrong, and not built |
| Freeze a copy of the old executor, and convert at one slot | No branches in live code | About 30,000 lines to keep, and two executors in one process | Not built |
| Roll from format 3 with no stop | No outage | `766c1b1c` talks only to its exact wire version. The new build would have to speak that protocol in full | Not built |
| **A number in the membership** | A membership already changes at one slot, and every role, file and message already carries one | Each changed rule keeps a branch | Chosen |

The upgrade is then an ordinary change of membership that nobody ordered. The leader gained one constructor, and the batcher one condition.
Recovery, gossip, caching and the replicas' switch at a slot were all there.

## Details that were not obvious

- **A membership of format 3 must keep its bytes,** because the log's digest covers them and every recorded state hash includes that digest. It began with an
  `Option`'s tag, so later formats begin with their number, which is never 0 or 1.
- **The first encoding was a tuple, and would have broken `gridlog up`.** That command keeps the membership as JSON in `members.json`, and silently falls back to the
  first membership if it cannot read the file. So the derived, named form stays for text.
- **`Moment` is stored,** in the snapshots of queued commands, where format 3 wrote a zero for itself. The number is encoded as itself, except for that case.
- **Commands that wait across the seam.** A transaction could have had some votes from each format. Letting it keep its old format would run old rules after
  new ones in the same partition. Instead, a vote on any command from before the seam counts as an abort. That is one comparison, in the place where a vote for an ended session
  already counts as one, and clients already retry aborts.
- **`Era` stays.** Its variants are stored, and two of them carry state that only old replays have. It gained one variant for all numbered formats. `Rules` is gone.
- **Files keep their versions.** A vote segment or a journal may hold entries of both formats, since the entry at the seam says where they change. Only the identity files and a backup's
  manifest take the format as their version. They are what an old program reads first.
- **Reads are refused before the seam too.** Serving them would shorten the outage by one election, but a read can log a record, and the rule "nothing is served" needs no argument.

## An audit of the fixes that came before the number

Two rounds of fixes were written after `766c1b1c` with no regard for stored data. Each change in them was read against the question whether format 3 replays or loads differently.

| Change | Verdict |
| --- | --- |
| Atomic imports: a transaction, two kinds of fact, a reply | Reached only by a new flag at the end of the command. The old kind of import keeps its code. The variants are appended |
| That flag in a log of format 3 | `766c1b1c` refused those bytes as invalid, and no client of its sent them. A hand-made command could still differ, since locks are computed without a format. The replay's hash would then stop the replica |
| `is_stored` knows the new reply | Old commands never get that reply |
| A version wraps where it overflowed | The same in a release build |
| Sealed pages, and checksums of stored results and recorded changes | Only in memory. They are computed again at each load, and are in no state hash or size |
| `Partners` lost its `home` | Eight unused bytes keep the record's layout |
| The vote log writes again what only old segments say | It uses existing records |
| The client no longer resumes a numbered import in steps | A repeat across the upgrade fails as `session_expired`, which says that it may have happened. The page on upgrading says so |

## A mistake that the manual invited

The manual of `766c1b1c` says to upgrade one machine at a time. At first, a node that was started so raised its identity files and then found that it could not talk to anybody.
Nothing was lost, but that node could not go back. Now a node with a folder of format 3 first asks the members in its configuration, and exits if one answers in the old wire version.
That is only a courtesy, since a node that it cannot reach is not found, and nothing depends on it.

## Rolling upgrades

[Rolling upgrades](rolling-upgrades.md) to later formats use the same seam.

## Checks

| Check | Result |
| --- | --- |
| The sample that `766c1b1c` wrote: killed folders and two backups, opened, compared, written to, killed again, with one replica wiped | Passed 20 runs of 20 |
| Scripts that lose each of five messages of the seam, and restart four sets of nodes | 20 combinations, each with exactly one seam |
| The simulator, with the upgrade at a random moment of the storm | 2,700 seeds passed, of which the tests run 200. At first ten failed, all before their upgrade had begun: the world ran on after [a past grid had come back](reviving-a-grid.md), where the guarantees stop and the other worlds end |
| Three planted bugs: a changed rule for versions, a batcher that serves format 3, and a transaction that spans the seam | The sample's hashes caught the first, a script the second, and a test of the lanes the third |
| `766c1b1c` under `gridlog bench`, mostly with forced splits, stopped or killed, and then this build on its folders: `verify`, the benchmark with every answer checked, a backup, a restart and a restore | 15 runs of 15, over seven workloads, with and without TLS, plain and in grids of 2x2 and 3x2. In seven, the new build was killed four times while it started. The cluster was ready 0.3 to 1.1 s after its last start, with 60,000 files |
| The same with one acceptor down for good | After a restart of the processes it served at once. After a reboot it needed `gridlog vouch`, as any cluster does |
| The outside check's layout `upgrade-in-place`, whose record of calls and changes spans the upgrade | No breach by the cluster in six runs. Three of those reported a fault of the check itself: a call that still waited in the old client, a killed read that it recorded as in doubt, and advice that it did not recognize because the program's file had another name |

## Independent review

The review read every change since `766c1b1c` to replay, hashes and loading, and found none that treats format 3 differently. It then made about 40 clusters with the real old program, and opened them with this one.
Most were killed under numbered writes, imports, a lease and a watcher. The usual checks were every acknowledged write, `verify`, `health`, a restart, both kinds of backup, `restore --check` and a restore. Six also replaced an acceptor and added a shard.

| Varied | Tried |
| --- | --- |
| Layout | One to three replicas, grids of 1x1, 2x2 and 3x2, `--plain`, TLS with sidecars, and `--machine kv` |
| History | Never used, idle for 100 s, changed members and settings, and restored by the old program, also from release 0.1.0 and by a different program on each host |
| Under way | A change of grid and a split ordered just before the kill, a move that was then finished or cancelled, and new addresses |
| Faults | Kills at each step, an acceptor, a replica or a shard down, folders wiped or put back from before the seam, old nodes left running, and a full log |
| Backups | The old program's, even and uneven, and `--from-replicas` before the seam and with one shard on each side of it |

No write was lost, and no replicas disagreed. Two things were missing from the documents, and are there now:

- On a disk with no free page the old program starts, but this one exits, since it cannot write the identity again. Writing over the only identity in place would be worse.
- `gridlog node --original-deleted` was refused with no upgrade step.
