# slow-log-holds-locks-too-long (open)

**How it shows.** Promise D11 is that a transaction holds up writes to its paths for at most a second. An independent review timed a write that waited behind one that needed a dead shard.
It took 1.1 s on quick disks, 2.9 s with syncs of 240 ms, and 4.4 s with syncs of 400 ms. Before [transactions were given more time](slow-log-times-out-large-renames.md), the last was 3.2 s.

**Why it cannot be fixed for every disk.** A transaction takes its locks at one place in the log, and only a later record, its last vote or an abort, may release them. Otherwise replicas could disagree.
That record is made after the first has been chosen, so the locks last for at least one sync. With syncs of over a second, D11 and the promise that renames and moves end on slow disks cannot both hold.

Between 250 ms and a second it is a choice. Aborting after a second kept large renames from ever committing, and still did not release the locks in time. So we let them finish.

**Test.** `a_transaction_that_needs_a_dead_shard_is_given_up_after_a_second_on_a_slow_log`, which is expected to fail.
