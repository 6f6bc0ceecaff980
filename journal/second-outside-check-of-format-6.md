# A second outside check of format 6

An independent review tried what the layouts of [the outside check](outside-check.md) leave out: power cuts of a whole grid, going back
to 0.3.0, other drafts, and listings beside renames. The program was a `dev` build of draft 2, with the fix for
[a second value after a power cut](bugs/power-cut-keeps-a-second-value.md). The machine was heavily loaded, so no time was measured.
Each row is one run. The first two, the listings and the drafts used scripts that are not in the repository.

| Promise | What was done | Result |
| --- | --- | --- |
| B1 to B7, D8 | A new 3 × 2 grid on three hosts, beside `gridlog bench`. Every node lost its power and its unsynced writes in each of 19 faults | Held: 21,909 calls, 9,879 acknowledged writes |
| B1 to B6, and [the upgrade from format 5](../docs/upgrading.md#from-format-6) | The same grid under 0.3.0 went forward, back, forward again and through `upgrade finish`. Every node was killed once while they were mixed, and once in format 6. The recorded clients were of 0.3.0 | Held: 27,836 calls, 11,936 acknowledged writes. `gridlog bench` got no wrong answer |
| `collect_forget` answers `forgotten` only in format 6, and only to new clients | 24 calls by both releases, at four stages of that upgrade | Held |
| After `upgrade finish`, 0.3.0 can look but not take part | Its `status`, `health`, `verify`, `backup`, `node` and `restore` | The first three worked and the next two were refused. It restored the new program's backup of format 5, and refused that of format 6 |
| A restore needs an unused generation | None, a used one and unused ones | Only the unused ones were taken |
| Another draft is refused, and nothing changes | The running cluster, folders and backup of draft 1 | All were refused. Every file but the logs kept its hash |
| Stopped folders of formats 3 and 4 open | Three files each, without load, and then `upgrade finish` | Held. `lifecycle` with 0.2.0 met its 91 expectations |
| `export` and `find` list each file once if they exit with status 0 | 910 listings of 6,000 files, beside 12,020 renames and 5 killed nodes | All exited with status 0, and had each file exactly once. The paths were not compared |
| B8, for a salvage with `--replicas` | The layout `salvage`, with `--seconds 12`: 17,537 calls and 3 salvages | No breach, and two backups were restored. **The run failed as `UNTRIED`** |

That run was too short. Only one salvage fell within a move, and it was refused since it would have lacked writes. So nothing here shows a salvage that succeeds during a move.
Gateways and sidecars of 0.3.0, and a revert followed by a power cut, were not tried.

## The missed expectation of `interface`

It met 15,499 of 15,500 expectations. The check was out of date: it compared whole events of the feed, and did not know their
[field `entry`](../docs/change-feed.md). It failed on 0.3.0 in the same way. It now also demands that each `entry` is what `stat` gave just after the write,
and that part passes on both releases. The two differ in one way: for no lease, an event has `"lease": null`, and `gridlog pipe` leaves the field out.

## Wrong turns

The first two runs of the listings killed nodes at random under `gridlog up` without `--restart`, and so left the cluster unable to serve. Their listings then
exited with status 1, as they should. The first also looked for absolute paths, which `export` does not print.
