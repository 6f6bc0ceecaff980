# The outside check of servers, scans and the archive

An independent review listed what the manual promises of [servers](../docs/servers.md), [`scan`](../docs/namespace.md#scanning-a-subtree), [the archive](../docs/archive.md)
and [rollbacks](../docs/rollback.md), and extended [the outside check](outside-check.md) to them. They are D111 to D114 in [the list](../tools/outside-check/promises.md).

## What is promised, and how it is judged

| Promise | How | Not tried |
| --- | --- | --- |
| The core promises hold when members share a process | The layout `servers` runs the usual clients, and those of split volumes. A fault that strikes a member strikes its server | Pinning, and the beat, which needs ten times the load |
| Three servers serve with one down | One is killed, frozen for up to 5 s, cut off, or silent for 18 s. It may return with empty, old or damaged folders | A reverted machine, and a member that fails alone. Fault cases have both |
| A member that is removed ends alone | `member replace` of an acceptor, a replica or a batcher. No process may end by itself | A second shard |
| A cluster of 0.3.0 becomes servers one host at a time | In `upgrade-servers`, each start of a host draws either separate nodes of 0.3.0 or one process of this release. Then `upgrade finish` runs while nodes crash | `gridlog host` with `share_process`. The check runs `gridlog node --name A,B,C` |
| A page of a scan is exact, and of one moment | One client renames files and directories within a subtree that follows from the number of steps. Each page must be a slice of it at a step that was reached during the call | The gateway, `full`, and pages of 256 KiB |
| A restore gives the state at its moment | Three random moments are restored, and all that the clients keep is read from each. Those reads are judged with the others | Buckets and pruning |
| A lost site loses seconds | The archiver is killed now and then, and for good 10 s after the last write. `latest` must have everything | How far behind it is under load |
| A rollback that succeeds has made each entry as it was | A client writes at random, lists, writes again and rolls back, amid the faults. Names, IDs and sizes must be the same | The floor, `data`, and writes that race the rollback |

Every layout of this release now has the scanning clients. Those of rolling upgrades start them after `upgrade finish`.
`test_scans.py` shows that the judge catches ten kinds of wrong page.

## What the first try found

The check froze a server 2 s after another had returned from 18 s of silence. **Nothing was served until the frozen one woke, 41 s later.**
The healer had shrunk the grid to two rows, which need both. Every node was up and waited for nothing, so the check took the cluster for whole.
That is the known exception X28, and no data was lost. But the page on servers promised service with one down, and did not mention it. It does now.

The check now waits for the third row before its next fault, and fails if that takes 40 s. So it does not show that a cut may move straight from one server to another: it may not.

## Runs

Each cluster had four cores of a busy machine, and a release build. `gridlog bench` offered 5,000 operations a second beside the record, and 2,000 in the first run and in `upgrade-rolling`.
Each row is one run, and none was repeated on its build.

| Build | Layout | Calls | Acknowledged writes | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| Earlier | `upgrade-servers` | 80,110 | 37,890 | 26 | Every promise held |
| Earlier | `servers` | 288,778 | 133,311 | 61 | Every promise held |
| Earlier | `archive` | 113,690 | 49,451 | 40 | Every promise held |
| Earlier | `spread` | 137,199 | 64,016 | 40 | Every promise held |
| Later | `sidecars` | 115,857 | 55,763 | 35 | Every promise held |
| Final | `servers` | 205,143 | 94,272 | 45 | Every promise held |
| Final | `upgrade-servers` | 189,785 | 85,969 | 55 | Every promise held |
| Final | `archive` | 81,292 | 35,840 | 39 | Every promise held |
| Final | `sidecars` | 126,108 | 59,551 | 39 | Every promise held |
| Final | `shards-tls` | 65,390 | 29,611 | 26 | Every promise held |
| Final | `upgrade-rolling` | 112,462 | 53,475 | 47 | Every promise held |
| Final | `plain` | 109,175 | 44,583 | 39 | Every promise held |
| Final | `grid` | 54,142 | 25,720 | 33 | Every promise held |
| Final | `resuming` | 45,115 | 16,070 | 9 | No breach. **Failed as untried:** its Python lacked gRPC, so no client used the gateway or imported |

The final build has the last fixes. In its run of `servers`, 8,522 pages of scans, 17 rollbacks and 4 restores were right.
In `archive`, which also moves volumes between shards, 9 rollbacks and 4 restores were. Another 14 attempts to roll back were refused because their moment was not in the archive.
The manual allows that around a move, and we did not check that each was near one.

No run here used the gateway. The other layouts were not run, nor were `interface`, `lifecycle`, `outages`, `streams` and `times`.

## The review of the leader's count

The same review attacked [the changes for stalling hosts](stalling-hosts.md). It found no loss, stale read or disagreement, in three scripts and 356 new seeds of the simulator.
The scripts trim a slot that its proxy still votes on, kill a proxy whose payload no replica has, and let two leaders answer one ask.

It found one delay. A leader ignores a ticket that it knows, so repeating an ask was useless once the answer had been lost.

| What was lost | The next write waited | Without repeats |
| --- | --- | --- |
| A grant, and the votes on their way to the proxy | 499 ms | 49 ms |
| A new leader's word to the proxy | 389 ms | 39 ms |

A proxy now repeats an ask only while the leader is silent, and both scripts are tests.
