# Checking the promises

Independent reviewers, who wrote none of the product's code, ran [the outside check](outside-check.md) against
[the list of promises](../docs/promises.md). Every node was its own process, and each cluster had its own network. The latest check comes first.

## The check of c0a098c4 to 106c2c14

**In 3.6 million recorded calls under 673 faults of 86 kinds, the check showed two breaches of safety, both on c0a098c4, and neither after its fix.** It also showed six outages that are now fixed, two of which
nobody had found before. One cluster ran at a time, on four cores of a machine with a load of 17 to 134. Most runs had a third to a half of the default length.

### What was run

| Commit | Build | Layouts | Calls | Acknowledged writes | Faults |
| --- | --- | --- | --: | --: | --: |
| c0a098c4 | Release | The four aimed ones, `salvage`, `slow-tree`, `bad-hosts`, `resuming`, `thieves`, `tenants`, `bucket`, `one-tree`, `sidecars`, `heavy`, `five-rows`, `mixed-settings` | 1,468,508 | 706,606 | 236 |
| 8ee6161d | Release | `salvage`, `slow-tree`, `bad-hosts`, `aimed-3x1` | 313,033 | 135,515 | 35 |
| ffd7b9d8 | Release | `default`, `plain`, `shards-tls`, `grid`, `spread`, `tenants`, `thieves`, `resuming`, `aimed-tls`, and `bad-hosts` twice | 732,413 | 325,941 | 177 |
| cdd044ee | Release | `salvage`, `bad-hosts`, `aimed-tree`, `plain`, `thieves`, `one-tree`, `sidecars` | 422,360 | 192,081 | 84 |
| 5455a083 | Release | `bad-hosts`, `aimed-2x2`, `five-rows` | 139,503 | 66,142 | 34 |
| b240055d | Debug | `bad-hosts`, `aimed-tree`, `default` | 225,024 | 103,739 | 43 |
| 106c2c14 | Debug | `bad-hosts` twice, and `aimed-tls` with removed keys alone | 123,004 | 23,623 | 15 |
| 0.1.0, restored by c0a098c4 | | `upgrade` | 31,014 | 14,047 | 10 |
| 6d81b22, restored by c0a098c4, ffd7b9d8, b240055d and 106c2c14 | | `upgrade-tree` | 147,444 | 67,670 | 39 |

In all, 86 backups were restored and judged, of which 15 were of the two earlier releases. On ffd7b9d8 `interface` (15,436 expectations), `outages` (41) and `lifecycle` (93) passed, and the judges
caught all 64 doctored records. `times` met all 132 expectations on c0a098c4. Every volume answered a read and a write within 2 s of the end of each of the 673 faults.

### What was found

| Finding | Promises | How it showed | After its fix |
| --- | --- | --- | --- |
| [salvage-drops-writes-to-moved-volumes](bugs/salvage-drops-writes-to-moved-volumes.md), which had been known only from reading | B8, D56 | One of six backups from replicas lacked acknowledged writes | Of 17 tries, 10 gave a backup that had every write. The rest refused |
| [import-outlives-its-session](bugs/import-outlives-its-session.md) | D51 | 256 of 280 imports that a close had overtaken went on | None of 508 |
| [slow-log-times-out-large-renames](bugs/slow-log-times-out-large-renames.md) | D12, D17 | A rename and a split failed with syncs of 1.1 s | Both succeeded at each of six delays, from 40 ms to 1.1 s |
| [lone-vote-behind-a-bad-link](bugs/lone-vote-behind-a-bad-link.md) | D5, D23 | No service in 4 faults of 4 | See the next row |
| [returning-bad-link-is-waited-out](bugs/returning-bad-link-is-waited-out.md), which was new | D5, D23 | No service in 11 faults of 22 | Service in 13 of 13, after 2.4 s at most |
| [reads-refused-on-uneven-disks](bugs/reads-refused-on-uneven-disks.md) | D25 | No read in 2 faults of 2 | Service in 2 of 2 |
| [ticks-go-to-a-cut-off-proxy](bugs/ticks-go-to-a-cut-off-proxy.md), and then [batches-go-to-a-cut-off-proxy](bugs/batches-go-to-a-cut-off-proxy.md), which was new | D5, D23 | No read in 7 faults of 7. The first fix alone did not help | Service in 8 of 8, of which three had the same syncs of 700 ms |
| `one-down-one-rebooted`, once | B5, X1 | | A known issue |

Other reviews found the second to fourth and the sixth of these, and the bug of the ticks. Faults were then added for them, and were seen to fail before the fixes.

**A bad link can still cost more than the "about two seconds" of D23.** With syncs of 700 ms, a cut stopped reads for up to 7.0 s and writes for up to 8.4 s. Outside `times`, the check allows 13 s, and 23 s on slow disks.

### A second reading of four changes to the check

| Change | Verdict | What was done |
| --- | --- | --- |
| The thief asks for a TTL of 123 s, and vouches | The first is sound. **The second could not fail:** it gave `vouch` a flag that the command does not have | The flag is gone, and a bad command line fails the run. The check also looks whether a command that failed has had an effect |
| Only a layout that asks for sidecars gets a host for them | As strict. The one layout that had them still does | Nothing |
| `times` allowed 100 ms more than each promise, and judged the median | **Weaker than the promises** | Every trial counts. It allows the longest stall of the machine that it measured, and for a failover 25 ms for the new connection and the call |
| A late recovery was excused while `flow-promise-is-not-kept` was open | **Too wide.** It excused every fault, and most faults were not judged at all | Only a flood is excused. The next fault waits, so that each recovery is judged |

The previous check put three late recoveries down to `large-shard-restarts-slowly`. Their shards were far smaller than that issue says, so they would now fail the run. None recurred.

### What was added

- **`tenants` now proves its promise.** Three clients with one call in flight each could not open 10,000 sessions before the first expired. Sixteen now do, and each newcomer waits until the greedy tenant has just been refused both memory and a session.
- **`forge_batches`.** A sidecar's key submitted 5,549 batches with repeated offsets, wrong shards, votes and extreme fields. No node crashed, no ID was repeated, and the backups restored. This fault has not been seen to fail.
- **`original_is_deleted`** ran four times, and `readdress` four times. Neither has been seen to fail.
- **Layouts** `salvage`, `slow-tree`, `bad-hosts` and `upgrade-tree`, and imports whose session is closed.

Two runs reported a mistake of the check's own, and both are mended. One took an import that it had made itself for a wrong change in the feed. The other gave two backups the same place.

### What was not covered

- Commits after 106c2c14, and on that one all but three layouts. `heavy`, `mixed-settings`, `bucket` and `times` ran only on c0a098c4.
- A real S3 store, real machines, and a restored upgrade under further load. Release 0.1.0 gave only one backup.
- Backups from replicas with `--allow-dropped`, or of split volumes. In an uneven one, commands that span volumes are not judged.
- The time for which a transaction holds its locks (D11), a tenant's share of stored results, and the rates and fairness of D25, D26 and D67.
- The faults behind the latest fixes to the planner, to gateways' certificates and to sidecars' memory, and behind `folder-is-moved-back-too-soon` and `plain-leader-keeps-a-bad-link`.
- The known issues other than the one above, diverging replicas, `Q` bad disks in a column, and a thief that poses as a node to clients.
- The promises for which the list says "None" under "Outside check". Their Rust tests were not run here.

## The check of 212a8867 to 9ed27be7

The list was first compared with the one that was drawn up for 6d81b22. All 75 of its promises and exceptions are there, word for word.

**In 6.2 million recorded calls under 1,785 faults of 77 kinds, the check found no lost write and no wrong answer.** Two further runs were aimed at known bugs
of 212a8867, and showed them. It also found two bugs that cost time. The machine was shared, with a load of 29 to 158 on 32 cores, and two or three clusters shared four cores.

### What was run

| Commit | Build | Layouts | Calls | Acknowledged writes | Faults |
| --- | --- | --- | --- | --- | --- |
| 212a8867 | Release | All but `upgrade` and `resuming`, and `bucket` and `tenants` twice | 2,067,170 | 1,015,941 | 589 |
| 922a5e27 | Debug | `resuming` twice, and its faults on 2 × 2 | 274,952 | 146,566 | 44 |
| 6fe5248e | Debug | Three aimed ones, `resuming`, `thieves`, `grid`, `plain`, `sidecars`, `mixed-settings` | 1,161,738 | 569,266 | 290 |
| 571385f9 | Debug | `five-rows`, `resuming`, `spread`, `tenants` | 301,649 | 149,124 | 145 |
| 571385f9 | Release | All but `upgrade` | 1,884,006 | 940,906 | 566 |
| b1320b14 | Release | `one-tree` | 54,216 | 28,718 | 21 |
| 9ed27be7 | Debug | `aimed-3x1`, `aimed-tree`, `resuming`, `spread`, `mixed-settings` | 501,482 | 246,353 | 130 |

`interface` (15,436 expectations), `outages` (41) and `lifecycle` (90) passed on 212a8867 and on 571385f9, and the judges caught all 64 doctored records of each.
Most runs were shorter than the default, and had a fifth to a half of its load.

### What was found

| Finding | Promises | What became of it |
| --- | --- | --- |
| [moved-folder-resumes-on-its-old-machine](bugs/moved-folder-resumes-on-its-old-machine.md), which was open at 212a8867, lost writes on real processes. A machine that was restored with its memory answered from an old disk | B1 to B8 | Neither showed from 922a5e27 on |
| [frozen-shard-is-refused-late](bugs/frozen-shard-is-refused-late.md): writes to a frozen shard were left in doubt for 1,250 to 1,300 ms | D27 | 1,000 ms at 571385f9 |
| [backup-stalls-on-slow-reads](bugs/backup-stalls-on-slow-reads.md): a backup gave up once, with every node running | D40 | A likely cause was fixed after 571385f9. No bucket was tried after that |
| `one-down-one-rebooted`, once | B5, X1 | A known issue |
| Three times in 123, a volume had not answered within 2 s of a fault's end. Each time every replica had restarted, with a full shard or a million files to load on busy cores | D24 | A known issue: see [large-shard-restarts-slowly](bugs/large-shard-restarts-slowly.md) |
| In `one-tree` the planner made 18 splits and 94 transfers at 212a8867, and none of either at 571385f9 and b1320b14. It still merged, and it split in the layouts that force it to | D36 | Those two runs had under half as many calls, and failed as proving too little. A further run of 9ed27be7 on 16 cores had 253,189 calls and 58 faults. It counted 143 transfers, and every promise held. So they had probably lacked CPU |

Three of the four runs of `tenants` also failed as proving too little, since the greedy tenant opened sessions too slowly to reach its share. In a trial by hand at 571385f9,
a tenant opened 10,240 sessions and was refused the next 2,560, and another tenant could still open one.

### The times

`times` met all 132 expectations at 571385f9. Each figure is the median of three trials, with 2,000 operations a second beside them. The check allows 100 ms more than is promised.

| | Event | Promised, in ms | Measured |
| --- | --- | --: | --: |
| D22 | The longest wait when the leader is killed, and when it is frozen | About 120 | 105, 114 |
| D22 | The same for a proxy leader | 100 and an election | 64, 64 |
| D20 | The same for a batcher | At once, 300 | 11, 310 |
| D20 | The same for an unbatcher | At once, 300 | 13, 308 |
| D20 | The longest wait when a batcher gives no results | 800 | 312 |
| D21 | The longest wait when a sidecar is killed, and when it is frozen | About 100 | 13, 87 |
| D23 | Until no call fails or takes 250 ms, for the worst of six kinds of cut link | About 2,000 | 929 |
| D24 | The same after the worst of seven outages, in which every node was killed | 2,000 | 430 |
| D27 | Until writes are refused, in the worst of four outages | 1,000 | 1,000 |
| D33 | The longest wait in a rolling restart, in which no call failed | No outage | 66 |

### What was added, and how it can fail

| Addition | What it does | It failed when |
| --- | --- | --- |
| `times` | See above | The nodes had a `patience_ms` of 1,000, and a failover took over a second. Also for D27, on 212a8867 |
| Recovery after every fault | Each volume must answer a new read and a new write within 2 s. It is judged only if the next fault begins later than that | See the findings |
| The Go library | Its calls and its watch are recorded in every aimed layout. So is each library's word that it holds a lease | The library was changed to say that it always held one |
| Layout `bucket` | Backups and restores through a stand-in for S3, which refuses, drops or cuts short up to a tenth of the requests. Commands race or are killed, and the leader and the sources restart | Two backups to one prefix both succeeded, on 6d81b22 |
| Layout `thieves` | A member sidecar's or a removed node's key sends chosen values, votes, trims, ballots, memberships, questions for the log, and noise | The same messages were sent with a server's key, and the cluster was lost |
| Layout `resuming` | Acceptors restart beside a dead one, on a disk of a moment ago, or with their machine's memory restored. Folders move to another machine, are vouched for, and start on both | `vouched_folder_starts_twice` and `restored_with_memory` ran on 212a8867 |

The first trials showed these mistakes in the check itself, and are not counted above.

- The forged messages named no log until the membership had changed once, so nodes ignored them. The trial with a server's key showed that.
- A thief "changed" a setting to the value that it had, which needs no right. It now asks for another value.
- A backup warned that its restore would need `--generation`, and the check gave none. It now follows that advice, but only after that warning or a killed backup.
- A restored machine was first imitated by stepping its clock, which the resume record did not see. The record's times are now rewritten.
- The timed clients used a sidecar, and so never met a frozen batcher.

### What was not covered

- Commits after 9ed27be7, and after 571385f9 all but six layouts.
- An upgrade from release 0.1.0, a real S3 store, and real machines.
- The times under a heavy load, with a large state or with thin links. The rates and the fairness of D25, D26 and D67.
- A sidecar's forged batches, a thief that poses as a node to clients, and a node that has not heard of a removal.
- `--original-deleted`, and the known issues that take an operator's word and a restored machine together, or a past grid.
- Diverging replicas, `Q` bad disks in a column, a monotonic clock that runs fast, and the memory bounds outside `tenants`.
- The promises for which the list says "None" under "Outside check". Their Rust tests were not run here.

## The check of 565947c9 to c5afbf25

It ran while an earlier set of fixes was being merged. Every node was its own process, and each
cluster had its own network. The machine was shared, with a load of 50 to 290 on 32 cores.

**In 5.9 million recorded calls under 1,511 faults of 68 kinds, the check found no lost write, no wrong answer and no new bug.**
The same check fails on 6d81b22 within minutes. It is random testing: reviews that ran at the same time found
bugs in some of these commits, and it showed none of those.

### What was run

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

### It fails on 6d81b22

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

### What was added

- **Faults.** Killed, stopped and frozen gateways. Backups that meet a crash or a rotten source. Stepped wall clocks. Hung disks. Links that are cut
  between roles, or that flap. A restart with another acceptor down. A disk that goes back to a clean stop. Renewed certificates and a new authority.
  Restarts and changes of epoch while two processes of one node live.
- **Judges.** Up to twelve backups of a run are restored and judged, where one was. The Python library's calls and its watch are recorded.
  An import must stop exactly at its bad entry, no read may be in doubt, and no call may outlast its timeout by 3 s. `gridlog health` must
  exit 2 while there is no quorum. A restored cluster must not serve another's client.
- **The list.** Seven entries named a test or a case that did not exist. They are corrected, and `test_list.py` now fails CI for any other.
- An outage is excused only while the README lists its bug. Only `one-down-one-rebooted` is left.

### Where the check itself was wrong

Three runs reported an outage that was the check's own doing, and one demand had to follow a fix.

- **`volume move` failed twice under forced splitting,** with the true message that the volume was being spread as fast as it was moved. The check now takes that
  message's advice. It pauses the planner and its own splitting client, and the second move must succeed.
- **A restarted acceptor did not resume.** The check made each cluster as root, and then ran the nodes as other users, who could not open root's resume records.
  It now removes those first. Only the very last run, with 14 faults, had that correction. In the runs before it, the first acceptors could not resume until a simulated reboot had removed their records.
- **An acceptor whose votes came to no harm may now serve at once.** A garbled sector or an old file may miss the votes. So after those faults the check demands
  silence only if the machine has also rebooted, which it does half of the time. The answers are judged either way, and a disk that was wiped or rolled back must always be silent.

### What was not covered

- Commits after c5afbf25, and the ordinary layouts after 01f39c53. Six of those ran only on 565947c9: `default`, `shards-tls`, `five-rows`, `mixed-settings`, `heavy` and `one-tree`.
- The times of D20 to D25 and D27. The check allows 10 to 40 s, and a loaded machine could not judge less.
- The Go client, backups to a bucket, and an upgrade from release 0.1.0.
- Forged messages, diverging replicas, `Q` bad disks in a column, and a monotonic clock that runs fast.
- The memory bounds, except in the layout `tenants`. No troubled backup ended with an error, so only killed ones tested that a failed backup cannot be restored.
- Real machines. A power cut is a file system that is shut down without a flush, and a reboot is a remount.
- The promises for which the list says "None" under "Outside check". Their Rust tests exist, and some of them were read beside the promise, but none was run here.
