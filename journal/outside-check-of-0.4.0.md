# The outside check of release 0.4.0

An independent review ran [the outside check](outside-check.md) again, against [the same list of promises](../tools/outside-check/promises.md).
It began with what [the last one](outside-check-of-bulk.md#not-covered) had left out: a bucket, `interface`, `lifecycle`, `outages`, `streams` and `times`, and a load that is shown to be half of the highest rate.

**No run lost a write or gave a wrong answer.** In [the last eight layouts](#the-final-code-with-cores-of-its-own), which had cores of their own, every promise held.
Bounds on time were missed in many earlier runs, on a machine whose load was 85 to 500 on 32 cores. `times` failed three times on a busy machine, and its failed parts passed on a quiet one. The failed runs are all below.

## What was added

These were a wrapper round `tools/outside-check/run`, and are not in the repository.

- **The highest rate.** Before a record began, the same cluster on the same cores was offered a rate that rose by 40% every 3 s, until it answered under 93%. The load was then 60% of the most that it had answered.
  Other work shared the cores, so that figure holds only for its minute. It has no bound on latency.
- **An archive in a bucket.** MinIO on the loopback address, with dummy credentials, was killed or frozen for 4 s in turn, every 10 to 25 s. Restores and rollbacks read from it.
- **`bucket` ran without `must_contact_nothing`,** the step that gives `backup` no credentials, since this review gave every trial dummy ones.
- **One more judge.** No `txn` may get `lease_lost` before its lease's term has passed, counted from the first attempt to take it.

## What was wrong with the check

CI runs neither of the first two, so they had gone stale. Another review checked both mends.

- `lifecycle` demanded that every earlier release refuse this one's client. Release 0.3.0 must serve it. It now demands that, and still demands a refusal by 0.2.0. Both pass.
- `import_tree` began its listing with a name that holds a newline, which `import` has refused since 0.3.0. The listing now begins with the record `/`, as the manual says.
- The wrapper first started MinIO without a home, so it never ran. Two runs of `archive` proved nothing, and one of `bucket` ended at once on a mistake in the wrapper.
- **A false alarm.** Some leases of 300 ms seemed lost within 120 ms. The review's script had paired one client's `txn` with another's lease. Paired by token, none was early.

## Runs

"Highest" is from the search above, and "answered" is the average of the load, outages included.

On `0f92fe7e`, before the last changes:

| Layout | Cores | Highest | Offered | Answered | Calls | Faults | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bulk-servers` | 8 | 164,000 | 98,000 | 81,000 | 84,661 | 16 | Every promise held |
| `bulk` | 8 | 121,000 | 73,000 | 32,000 | 86,971 | 17 | Every promise held |
| `archive`, in MinIO | 8 | 80,000 | 48,000 | 27,000 | 25,080 | 15, and 5 of MinIO | D24 missed once, after all nodes were killed |
| `bucket` | 8 | | 5,000 | 5,000 | 103,059 | 3 | Every promise held |
| `streams`, with TLS | 4 | | | | 16,669 | 59 | Every promise held |
| `plain` | 4 | | 5,000 | 4,800 | 50,683 | 21 | Every promise held |
| `tenants` | 4 | | 5,000 | 4,700 | 62,470 | 19 | D24 missed once: a restarted replica took 3.5 s to replay its journal |
| `five-rows` | 4 | | 5,000 | 3,800 | 20,224 | 13 | D24 missed once, after two acceptors' disks were spoiled |
| `sidecars` | 4 | | 5,000 | 4,300 | 46,000 | 16 | Failed as untried: no job committed within its lease of 300 ms |
| `mixed-settings` | 4 | | 5,000 | 4,700 | 42,444 | 23 | Failed on the stale `import_tree`. Mended, that fault held 4 times in 4 |

`interface` met all 15,512 expectations, `outages` all 41, and the mended `lifecycle` all 91.

On `342e3f5d`, with the larger mailboxes, on 12 cores:

| Layout | Highest | Offered | Answered | Calls | Faults | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `bulk-servers` | 140,000 | 84,000 | 67,000 | 75,951 | 15 | D24 missed once: all three servers were killed, and took 1 to 3.5 s to load |
| `bulk` | 154,000 | 92,000 | 35,000 | 62,045 | 18 | Failed as untried: no job committed |
| `upgrade-sidecars` | 30,000 | 18,000 | 7,900 | 87,644 | 34 | Failed as untried: no request was found in a mailbox |
| `spread` | | 3,000 | 2,600 | 59,039 | 10 | Every promise held |

On `80d022f5`, three runs at a time:

| Layout | Cores | Highest | Offered | Answered | Calls | Faults | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bulk-servers` | 6 | 349,000 | 209,000 | 184,000 | 64,789 | 11 | Every promise held |
| `bulk` | 6 | 194,000 | 116,000 | 96,000 | 88,515 | 17 | Every promise held |
| `upgrade-sidecars` | 6 | 62,000 | 37,000 | 31,000 | 110,709 | 36 | Failed as untried: no request was found in a mailbox |
| `upgrade-servers` | 6 | 95,000 | 57,000 | 47,000 | 45,534 | 22 | D24 missed once, after several nodes were killed |
| `upgrade-rolling` | 3 | | 3,000 | 2,400 | 84,616 | 33 | D24 missed once, and **two clients got no answer in 120 s** |
| `servers`, with its archive in MinIO | 3 | | 3,000 | 2,800 | 45,138 | 15, and 4 of MinIO | D24 missed twice, after all nodes were killed. No job committed |
| `aimed-tls` | 3 | | 3,000 | 2,300 | 38,567 | 13 | D24 missed once, after a power cut |
| `bucket` | 3 | | 5,000 | 4,900 | 131,686 | 5 | Every promise held |
| `imports` | 3 | | 5,000 | 4,800 | 40,229 | 9 | Every promise held |
| `streams` | 3 | | | | 15,822 | 43 | Every promise held |

`interface`, `outages` and `lifecycle` met every expectation again.

**The misses of D24** fit the known issue `promised-times-are-missed`. Only the two whose times are given were traced.

**The two clients** had a deadline of 0.3 s, while a plain write took 0.13 to 0.4 s at the median. One renamed a directory between volumes, and the other followed a lease to another volume.
Other such writes got through after up to 251 attempts, and renames with a deadline of 5 s went on meanwhile. Both began while the log had format 5.
The directory was the one that is too large to copy, so it and its ancestors are split first, while the planner's stress setting merges them again.

A trial showed that the deadline was the cause. With syncs of 120 ms and that setting, a plain write took 0.2 s. Each of the two writes then failed 30 times in a row with 0.3 s, and succeeded at once with 10 s:

| With a deadline of 10 s | Following the lease, with an identity | The rename |
| --- | --- | --- |
| Release 0.3.0, after the 30 failures | 4.8 s | 3.5 s |
| This release, after the 30 failures | 3.1 s | 4.5 s |
| This release, at the first attempt | 3.3 s | 3.6 s |

So nothing hangs, and nothing is new. But each takes as long as about 14 plain writes, and short attempts do not add up. Why following a lease takes so many was not traced.

## The final code, with cores of its own

This is `80d022f5` again, after the gate had ended. Three runs shared the disk, and the machine's load was 10 to 95. **Every promise held in each,** D24 included, and nothing was untried.

| Layout | Cores | Highest | Offered | Answered | Calls | Acknowledged writes | Faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bulk-servers` | 10 | 942,000 | 565,000 | 474,000 | 88,501 | 43,413 | 17 |
| `bulk` | 9 | 687,000 | 412,000 | 314,000 | 102,280 | 46,869 | 15 |
| `servers`, with its archive in MinIO | 10 | 567,000 | 340,000 | 296,000 | 109,882 | 52,942 | 21, and 3 of MinIO |
| `upgrade-servers` | 12 | 548,000 | 329,000 | 317,000 | 136,044 | 64,585 | 22 |
| `upgrade-rolling` | 9 | 302,000 | 181,000 | 157,000 | 122,922 | 57,193 | 45 |
| `upgrade-sidecars`, with requests found in mailboxes | 10 | 237,000 | 142,000 | 134,000 | 160,474 | 76,586 | 42 |
| `spread`, with the workload `store`, and 1, 2, 3 or 5 lanes drawn at each start | 9 | 218,000 | 131,000 | 126,000 | 85,261 | 38,543 | 22 |
| `aimed-tls` | 9 | | 5,000 | 4,900 | 154,948 | 79,194 | 8 |
| All | | | | | 960,312 | 459,325 | 192 |

**Replicas with different lanes.** Three hosts with TLS and two shards began with 1, 2 and 5 lanes. Under `gridlog bench` each host was killed in turn, and came back with a number drawn anew.
`verify` agreed before each kill, at the end, and after all three were killed together. A backup then passed `restore --check`. No answer was wrong.

| Workload | Highest | Offered | Refused in 45 s |
| --- | --- | --- | --- |
| `publish`, with 10% `txn` and renames between volumes | 250,000 | 150,000 | 0 |
| The same, with the planner's stress setting | 105,000 | 63,000 | 4,240 |
| `cross-volume` | 296,000 | 178,000 | 1,264 |

**An upgrade with the default settings.** Three hosts of 0.3.0 with TLS had a million files in one volume, and 0.3.0's `bench` offered 162,000 a second, of a highest 271,000.
One host went forward, back and forward again, then the others followed, and then `upgrade finish` ran. No answer was wrong, the replicas agreed, and the longest gap was 79 ms.
**But 90,201 requests were refused, or 0.8%, and 42% were refused or took over 100 ms.** The hosts and the load shared ten cores, half of them with other tests. Neither the cause nor a restart without an upgrade was measured.
Afterwards, 10 s at the same rate had no refusal.

## Times

On `0f92fe7e`, with a load of about 250 on the machine, `times` met 125 of 132 expectations. Every bound of D5, D21, D23, D24 and D27 held. Those of D20 and D22 did not:

| The longest wait, in three trials | Promised | On the shared disk | In memory, with a load of 150 |
| --- | --- | --- | --- |
| A killed leader | 120 ms | 123 to 290 | 42 to 66 |
| A frozen leader | 120 | 215 to 463 | 118 to 174 |
| A frozen proxy leader | 220 | 180 to 301 | 87 to 91 |
| A killed batcher | At once | 111 to 142 | 41 to 69 |
| A frozen batcher | 300 | 331 to 377 | 325 to 355 |
| A killed unbatcher | At once | 181 to 192 | 47 to 81 |
| A frozen unbatcher | 300 | 360 to 422 | 328 to 409 |

The check allows 25 ms more for the call, and the longest stall of its own thread. Five of the seven still failed in memory.

On the final code, **alone on the machine,** every bound of D20, D21, D22 and D33 held. A killed leader cost 5 to 6 ms, a frozen one 96 to 119, a killed batcher or unbatcher 4 to 10, and a frozen one 304 to 307.

The rest of `times` then ran on cores that it shared with other work, beside three loads. D5 and D24 held, and five bounds failed: after three kinds of cut link service took up to 2.4, 4.4 and 5.9 s to be normal,
and with all acceptors down, refusals began after up to 1.75 s. D23 and D27 were therefore run once more, beside one light run on other cores, as the check demands. Both held: at most 1.14 s after a cut, and 1.0 s until refusals.

## Not covered

- The layouts that no table names were not run, but for one run of `grid` that was ended unjudged when a newer build came. Most runs were shorter than the default, so an aimed layout met only some of its faults.
- A backup without credentials, pruning an archive, and any store but MinIO and the stand-in.
- Nothing aims at the two mended faults of a full disk, `failed-save-is-called-damage` and `stopped-replica-gets-too-little-room`. Their changes were only read.
