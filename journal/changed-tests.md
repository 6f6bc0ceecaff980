# A second reading of the tests that were changed

A test that is changed so that it passes may stop finding faults. So an independent review read each such change at `72091f72`, and
said what the test would now miss. It read the diffs and the code, and ran none of these tests.

## Changes for format 5

| Change | Verdict | What it would miss |
| --- | --- | --- |
| `6bc4d5d9`, which expects format 5 | The samples' tests are stricter. **The simulator's oracle was laxer,** and has been mended | It excused any raise by one format without an order, so a leader could have ended the way back unasked. Now only 3 to 4 is excused. The simulator's rolling world still goes only from 3 to 4 |
| `07ac939f`, which takes 5 for the own format | As strict, but for one boundary | The "later format" was 9 and not 6. The fault cases with `NEXT=1` do try 6 |
| `46489a4d`, which makes four weakened tests strict again | Stricter, but for one point | A limit on watches that leaves almost no streams free. One quota case still bounds its slowest write only by 50, and the ratio of 2.0 is back at a rate of 1,200 in place of 1,000. The restore case no longer counts its reference listing |
| `44090881`, which upgrades from the real 0.2.0 | Stricter | A changed rule that the load does not reach. [`fix-forgets-its-format`](format-5.md) is there for that |

## Changes before 0.2.0

| Test | Verdict | What it would miss |
| --- | --- | --- |
| The judge of upgrades | Narrowly laxer, and rightly | A wrong stored version of an old write that shows only in stats with a rename's position |
| The judge of streams | Laxer for an attempt in doubt that is followed by a refusal, and otherwise stricter | A refused attempt that ran, in that sequence |
| The upgrade world that ends early | As strict until the guarantees end | A fault that makes many seeds end early, since nothing bounds their number |
| The census below the thresholds | The same assertions, on less | A jump in load where relays switch on, which is what had failed |
| A plain vouch | As strict for voters | An acceptor that is killed while it catches up. Three deleted tests were not read |
| Damaged votes | The same verdicts | A fault in reading a damaged vote that the same process wrote |
| The wire version | As strict for the new design | A changed meaning with no new format |
| Four set-ups | The same verdicts | A refusal that lasts until just before its deadline (`b8f6a54a`), a pool that needs three slow rounds (`ccdf26c5`), commands that come one at a time (`3c758578`), and a bad link that a plain leader notices late |

## Changes that came with the bug fixes

Another review read those up to `251e9b63`, also without running them. It left out files that were new since `72091f72`, and tests inside source files.
It found no test that hides a loss of data.

| Test | What it found | What we did |
| --- | --- | --- |
| A subtree comes back from the trash, in Go and Python | They had been bent to expect a lease that came back with no holder | Reverted. The service ends those leases |
| The promises D88, D90 and D98 | They had been reworded, and D88 was weaker | They have their words back. X29 records the gap in a restored stream |
| `rolled-back-records-repeat-tokens` | It had been closed on a test whose restores share a machine | It is open again for new machines, with its former test |
| The planted bug `trim-on-a-replica-and-its-successor` | It disabled another clause than its name says | It is aimed again, and the other edit has its own name. Neither has been run since |
| The simulator's oracle of healing, `of_grid` | In two zones it lets a column of x, x, z grow again as x, x, x | It now excuses only the zone of the unseated acceptor |
| The generator and the model of the namespace | They stop collection only by force, so no model judges an unforced stop that races with deletes | The namespace's own tests, the random ones too, assert that one which succeeds leaves no file owed |
| `check_knows_of_trash` | It allows a stale flag in every test | The namespace's own tests allow that only after an upgrade, by `check_exact_trash_flags`. The simulator still allows it |
| The healer's test of a successor that dies | It covers only the last spare. A fault that ends every successor now uses up a spare every five minutes | [The attempts are bounded](bugs/dying-successors-use-up-the-spares.md), with a test. The planted bug `healer-drops-a-dead-successor` says what it now does |
| The Go test of collectors | No test shows that only an administrator may force a stop, though the code demands it | It now demands that a collector's forced stop is denied |

## Changes up to `fd8e8b21`

Two more reviews read those after `8d517226`, without running them. The second read what we did about the first.

| Test | What they found | What we did |
| --- | --- | --- |
| `python-watches-stall-their-client` | Its load had been halved | It has 3,000 watches again, and is open. A variant of 1,500 must pass |
| The oracle of acceptors | It let any vote be retracted or lowered | Only a vote of an earlier run may be, before this run acts as a voter. A chosen vote that is wrongly retracted shows only once the acceptor votes again |
| The oracle of changes | It accepted any flags, and any `unseated` | It judges each flag that begins or ends, and each change of `unseated` in a grid that keeps its width |
| The simulator's slow proxies | They no longer stalled in step | They do again |
| `sidecar-frame-stops-a-node` | Servers probably dropped its frames early, for want of an introduction | It runs with and without one. It does not check that the introduction is accepted |
| `starved-machines-stop-the-peak` | It had been closed on a simulation that was eased after it failed | The bug is open again |
| `reader-on-a-thin-link-stops` | The gate never ran `LONG=1` | It does |
| `restarted-acceptor-passes-its-memory-bound` | It could pass or fail, so nothing guarded its partial fix | The bug is fixed, and the case must pass |
| The unit test of the pool for results | It no longer pinned the pool of a half-full shard | `the_pool_for_results_is_a_quarter_of_the_limit_on_a_half_full_shard` does |
| The replica's test of a shard that is 91% full | It subtracts a partition's overhead, and so would miss a growth of that | Kept |
| `a_shard_is_copied_to_one_successor_at_a_time` | Laxer on purpose, while trimming waits. It would miss a third successor | Kept |
| The oracle of healing | Laxer: it counts only the zones that hold data, [as the healer does](bugs/third-zone-stops-growth.md) | Kept |
| `dispute-blocks-a-salvage`, and the searched lease in `calls.json` | The first gives `--replicas`, as the manual demands. The second allows more renewals, and now checks releases | Kept |
| Five cases that became `busy` | The same limits, on cores of their own | Kept |

`undecided-change-has-old-addresses` now gives `--force`, since the guard rightly refuses a move that puts both proxies on one host. The move and the verdict are the same. The next review found it as strict.

## Changes after `b804159c`

A review read them, without running them.

| Test | What it found | What we did |
| --- | --- | --- |
| `refused-deletes-stall-a-lane`, and the simulator's seed for a queue without a collector | Direct tests had replaced them, and covered only the diagnosed causes | Both are back, and must pass |
| The test of a transaction that fits no vote | Nothing tested that refusal any more | It is back, in format 4 |
| `dead-shard-fails-a-whole-batch` | It had been given its own cores, after failing 7 runs of 20 with four at once on two busy cores | It shares them again. We did not trace those failures, in which its calls have 3 s |
| `kv-command-leaves-its-session` | Rightly [changed](bugs/kv-command-leaves-its-session.md), but it would miss an unused session from every command | It also demands fewer than 50 at first |
| The runner's limit on missed faults | Eight in place of three, so a regression that shows only as a miss has more chances to pass | Kept. A verdict still gets one attempt. `returned-acceptor-is-unseated` had missed three times in a row on a busy machine |
| Three tests that moved to `lapsing_source.rs` | Their source retains nothing, so the sweep of power cuts skips the default path | `power_may_fail_during_a_copy_of_retained_files` makes the same sweep with a source that may retain |
| The planted bug `divergence-is-not-logged` | It also stops the logging of starts, so another test can catch it | It now stops only the logging of a divergence. Five scripts of `flags.rs` fail with it, and the two about starts pass |
| The judge of histories | A record without a format may follow the rules of format 4 | A trial on a new cluster demands that its last record has the latest format, and judges every record by that format. `gridlog history check` cannot, since its cluster may have been upgraded |

`replicas_that_have_stopped_as_of_another_log_give_a_backup_of_theirs` failed once: its salvage was refused, since one shard had a write after the other's last slot. We take it that a write of the planner's,
or a resent one, came between the set-up's wait and its kill. The logs were not kept. The set-up now stops the batchers before it waits, and the test demands what it did.

## What we did about those, and `ff73aacb`

One more review read the first four rows above and that last change, and compared each test with its form in the history. None is laxer than it was.

| Test | Verdict | What it would miss, and what the review changed |
| --- | --- | --- |
| `refused-deletes-stall-a-lane` | As strict. The script is the same, and it now has cores of its own | It passed whatever the deletes answered. Its set-up now demands `lease_held` |
| The seed 91300618 | Stricter, since any violation now fails it | A change to the simulator may take this seed past the fault. Only the direct test is sure to reach it |
| The transaction that fits no vote | As strict for format 4. The steps and assertions are the same | That refusal in format 5, where this transaction fits |
| `dead-shard-fails-a-whole-batch` | As strict. The script has never changed. Its calls have the default 10 s: the 3 s above are those of `dead-shard-fails-a-sorted-batch` | Its failures are still untraced. It passed 12 runs of 12, four at once on three cores. Each took about 52 s, so its estimate in `cases.toml` is now 55 and not 10 |
| `kv-command-leaves-its-session` | Stricter | An unused session from most commands but not all, or from all if the 50 commands take over 13 s |
| `ff73aacb`, the set-up of two salvages | As strict. No assertion has changed, and neither test is about a write in flight | It narrows the race, and does not end it. A salvage also counts a vote as a write, and replicas repeat votes with no batcher. The set-up now waits a second time, which leaves only a vote that is in flight through both waits |

That review also did the last three rows of the table before this one. Nobody else has read its changes.

## The leader counts late votes

`a_write_is_answered_though_its_proxy_dies_as_soon_as_it_has_asked` waits for a second ballot, which the leader [no longer needs](stalling-hosts.md#votes-to-the-leader).
It now loses the acceptors' reports too, so that it still covers the recovery of such a slot. Its assertions are the same.

## The planner has a tenant's share

`a_nodes_own_work_gets_a_smaller_window_of_the_log_than_a_tenants` held the planner to a tenth of a tenant's weight, which `8565a54e` removed on purpose. Its successor has the same reports, and demands
exactly the window of the tenant beside it, and that of a tenant in its place.
