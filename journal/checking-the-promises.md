# Checking the promises

An independent reviewer, who wrote none of the product's code, ran [the outside check](outside-check.md) against
[the list of promises](../docs/promises.md) while the last fixes were being merged. Every node was its own process, and each
cluster had its own network. The machine was shared, with a load of 50 to 290 on 32 cores.

**In 5.9 million recorded calls under 1,511 faults of 68 kinds, the check found no lost write, no wrong answer and no new bug.**
The same check fails on 6d81b22 within minutes. It is random testing: reviews that ran at the same time found
bugs in some of these commits, and it showed none of those.

## What was run

| Commit | Layouts | Calls | Acknowledged writes | Faults | Outages of bugs that were open then |
| --- | --- | --- | --- | --- | --- |
| 565947c9 | All but `upgrade`, and two aimed ones twice | 2,421,176 | 1,143,988 | 768 | `slow-disk-never-rejoins`, `hung-disk-looks-healthy`, `one-down-one-restarted` |
| 569c9991 | `aimed-2x2`, `aimed-tree` | 698,255 | 334,771 | 126 | The same three |
| 01f39c53 | The four aimed ones, `spread`, `sidecars`, `tenants`, `grid`, `plain` | 1,730,133 | 812,171 | 465 | `hung-disk-looks-healthy`, `one-down-one-restarted` |
| b8b5f273 | `aimed-3x1`, `aimed-2x2` | 594,701 | 278,493 | 70 | `one-down-one-rebooted` |
| c5afbf25 | `aimed-tls`, `aimed-tree`, and `aimed-3x1` twice with chosen faults | 492,942 | 247,688 | 82 | None was met |

`interface` (15,436 expectations), `outages` (41) and `lifecycle` (90) passed on the first commit and the last. The judges caught all 64
doctored records. The last row used a release build, and the others the optimised debug build. Runs after the second row were shorter than the
default, and `heavy` and `one-tree` had two fifths of their usual load.

## It fails on 6d81b22

Six short runs, with 311,260 calls and 51 faults, all failed.

| Fault or request | What the check reported | Promises |
| --- | --- | --- |
| `replaced_host_wakes` | Lost writes, stale reads, two orders, broken leases, quotas, renames and sessions, and a wrong feed | B1 to B6, B8, D3, D9, D12, D13, D15, D18 |
| `fail_acceptors_syncs`, `raise_quorum` | The data could not be read back at the end | B1, B8 |
| Repeated imports | They ran twice | B4, D16, D45 |
| Repeats during an outage | A write that had run was called not done | D1 |
| Restoring one backup several times | IDs fell or were repeated | D15, D41 |
| `old_files` | A replica did not mend itself | B7, D31 |
| `revoked_key` | No key could be revoked | X14 |

Those runs ended before they had dealt every fault. In particular, none dealt `pause_around_lease` or `race_backups`.

## What was added

- **Faults.** Killed, stopped and frozen gateways. Backups that meet a crash or a rotten source. Stepped wall clocks. Hung disks. Links that are cut
  between roles, or that flap. A restart with another acceptor down. A disk that goes back to a clean stop. Renewed certificates and a new authority.
  Restarts and changes of epoch while two processes of one node live.
- **Judges.** Up to twelve backups of a run are restored and judged, where one was. The Python library's calls and its watch are recorded.
  An import must stop exactly at its bad entry, no read may be in doubt, and no call may outlast its timeout by 3 s. `gridlog health` must
  exit 2 while there is no quorum. A restored cluster must not serve another's client.
- **The list.** Seven entries named a test or a case that did not exist. They are corrected, and `test_list.py` now fails CI for any other.
- An outage is excused only while the README lists its bug. Only `one-down-one-rebooted` is left.

## Where the check itself was wrong

Three runs reported an outage that was the check's own doing, and one demand had to follow a fix.

- **`volume move` failed twice under forced splitting,** with the true message that the volume was being spread as fast as it was moved. The check now takes that
  message's advice. It pauses the planner and its own splitting client, and the second move must succeed.
- **A restarted acceptor did not resume.** The check made each cluster as root, and then ran the nodes as other users, who could not open root's resume records.
  It now removes those first. Only the very last run, with 14 faults, had that correction. In the runs before it, the first acceptors could not resume until a simulated reboot had removed their records.
- **An acceptor whose votes came to no harm may now serve at once.** A garbled sector or an old file may miss the votes. So after those faults the check demands
  silence only if the machine has also rebooted, which it does half of the time. The answers are judged either way, and a disk that was wiped or rolled back must always be silent.

## What was not covered

- Commits after c5afbf25, and the ordinary layouts after 01f39c53. Six of those ran only on 565947c9: `default`, `shards-tls`, `five-rows`, `mixed-settings`, `heavy` and `one-tree`.
- The times of D20 to D25 and D27. The check allows 10 to 40 s, and a loaded machine could not judge less.
- The Go client, backups to a bucket, and an upgrade from release 0.1.0.
- Forged messages, diverging replicas, `Q` bad disks in a column, and a monotonic clock that runs fast.
- The memory bounds, except in the layout `tenants`. No troubled backup ended with an error, so only killed ones tested that a failed backup cannot be restored.
- Real machines. A power cut is a file system that is shut down without a flush, and a reboot is a remount.
- The promises for which the list says "None" under "Outside check". Their Rust tests exist, and some of them were read beside the promise, but none was run here.
