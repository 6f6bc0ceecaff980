# Checking the executor's threads

**The problem.** The simulator runs a replica's executor without threads. The real one has a thread for
each lane, one for the journal and one for checkpoints, with locks, queues and timers between them. Its
tests saw only the schedules that the operating system happened to choose. To measure that gap we planted
five races, and the executor's existing tests caught none of them.

## Getting the real code under a checker

[Shuttle](https://docs.rs/shuttle) runs threads one step at a time, in an order that the test chooses.
The code must use its locks and channels in place of the usual ones.

| Option | Verdict |
| --- | --- |
| A `--cfg` flag | Rebuilds every dependency, and `cargo test` would not run it |
| A Cargo feature | Features are unified, so the program's own tests would get shuttle's locks |
| A runtime trait | One more type parameter on most types of the crate |
| A second crate that compiles the same source | Two manifests to keep alike |
| `cfg(test)` in one `sync` module | Chosen. Cargo already compiles a library afresh for its unit tests |

The executor changed only in its imports. Loom also models weak memory, but it enumerates every
schedule, which suits a data structure and not a replica with seven threads.

Shuttle has no clock and its timeouts never fire, so no journal would ever be saved. Our clock advances
1 ms with each step, and a timed wait polls it. The timer threads are therefore always runnable, and a
deadlock shows as a schedule that runs out of steps.

## Choosing schedules

Our scheduler picks at random, and now and then stalls the running thread for up to 1,024 steps. The table
gives the first seed that catches each race, and how many of the five scenarios catch it within 200 seeds.

| Planted race | With stalls | Uniform choice |
| --- | --- | --- |
| A round counts as finished before it is journaled and reported | Seed 0, 5 scenarios | Seed 193, 1 scenario |
| Early replies are sent outside their round's lock | Seed 0, 5 scenarios | Seed 1, 5 scenarios |
| A partition's lane is looked up, and locked only afterwards | Seed 5, 4 scenarios | Missed |
| A checkpoint lists the lanes while partitions move between them | Seed 12, 3 scenarios | Seed 37, 3 scenarios |
| Lanes go on while partitions are handed over | Seed 0, 5 scenarios | Seed 0, 5 scenarios |

The oracle is an inline executor with one lane. Replies, votes and state hashes must equal its own, round
by round, and after a power cut the disk must hold every slot that was reported durable.

## What it found

No real race, in 4,000 schedules of each scenario. Two failures were the oracle's wrong assumptions. A
replica does not vote for a partition that has yet to arrive, so its votes during a move depend on timing.
And a cross-partition command that a move interrupts can be answered twice, "try again" and then its
result, by the inline executor too. Clients already allow for that.

## What it leaves out

Shuttle treats every atomic as sequentially consistent, so an ordering that is too weak goes unseen. The
storage crate's own locks are standard ones, so there is no switch of threads while one is held. No
scenario copies a checkpoint from a peer.
