# What a lane spends beside the store

## The problem

The lanes set the rate. Studies of `db916e27` found that a plain write to a spread volume took 14,100 instructions, of which 4,300 were the lane's own:
bookkeeping, the look at the locks, and the stored result. With 30,000 sessions a write took 1.7 µs more. A rename between partitions took 35 µs, which was a third of
all the writes' cost though only one write in 17 is one.

A prototype tried five changes, and an independent review made healthy replicas differ with four of them:

| Change | Gain | What broke |
| --- | --- | --- |
| Two-party renames in a ring beside the lock queue | 13% of a write | It missed a path below a held one, and did not count against a tenant's share. A restarted replica then decided otherwise |
| A rename within one shard commits in its own slot, without logged votes | 25% | A restart from snapshots of different slots lost the file. The feed was out of order, and late locks deadlocked |
| A sum of results for each period, in place of a visit to every window | 4 to 6% | The sum differed after a restart, and missed wrong results in a busy partition |
| A ring of results, chosen by the highest number that the lane has seen | 4 to 5% | It skipped the limit of 4 MiB, so the number of lanes decided an outcome |
| A decoder by hand for usual writes | 6% | It took a padded number that the codec refuses, and a replica's own hints chose the decoder |

Each of those runs is now a test in `crates/log/execution/tests/lanes/peers/`.

## The benchmark

The prototype replayed a recording of a cluster, which needs a recorder in the product and goes stale when a vote changes. The example `replay` of `gridlog-bench`
makes its log as it goes, from the load generator's requests and the client library's routing, and checks every answer. Its defaults are 2 million operations a second in
rounds of 1 ms, 30,000 sessions, 12 partitions on 3 lanes, and votes that are logged 4 ms after they are cast.

It overstates two things. Its one replica answers every write and every logged read, where a real one answers a third.

At the start a write of the mix took 19,900 instructions there, a crossing rename about 77,000, and a read 4,200. Looking up sessions was a sixth of the writes' time,
though only 1% of their instructions: each lane has its own table of 4 MiB, and the store's pages push that out of the cache.

## Stored results and sessions

With 30,000 sessions nearly every window has one result. That now lies in the window itself, which saves an allocation and a cache miss for each write and each sweep.

Sessions are prefetched for commands, votes, renewals and sweeps. The first try looked each one up in a short loop, and still spent 5% of the writes' time there: a lookup compares the key, and so
waits for the very line that it is to prefetch. The standard table offers no address without that. A `Guess` is a key that equals whichever entry the table offers first.

In format 6 the state hash takes a running sum of results, which is never reset, and lies in the partition's snapshot and in its vacancy. A snapshot whose sum is zero keeps the header of format 5, so a mixed cluster
can still copy state both ways. The sum sees a wrong result for good, where the old hash forgot it with the result. It does not see a result that a faulty load drops, until a retry runs again.

## Locks

Some rename is nearly always open, so every write looked for its key among about 90 sorted locks. That took 1,600 instructions, and each end of a rename searched six times.

| Try | A plain write's look | Verdict |
| --- | --- | --- |
| At the start | 1,600 | |
| A sum of words in place of XXH3 for the two neighbours, and keys built 16 bytes at a time | 1,210 | Kept. The guess had been 780 |
| A Bloom filter of each key and the keys above it, as first written | 1,080 | Hashing took 65 instructions a level, and the compiler made vectors of the probes' shifts |
| The same with a fixed array, and one bit tested first | 940 | Kept. It saves more time than instructions, since its loads do not wait for each other |
| A crit-bit tree | Not built | Hostile keys make it thousands of levels deep |
| No probes for the keys above, if all locks are of files | Not built, about 400 | A misrouted write below such a lock waits today, so it changes results |

The filter keeps what the prototype's pairs gained on locks, and has none of their faults, because it decides nothing. A transaction is in the lock queue as before, with its share, its checksum and its snapshot.
Its locks are sorted only when the filter cannot rule out a conflict. A first form flipped one of a mark's four bits to tell "above" from "below", and raised false alarms for 8% of writes. With another word for that it is 0.14%.

The review of the filter found that one altered bit hid a lock, and that the write was answered before the filter's checksum was next looked at. Each word is now kept twice, and either copy counts.
Allowing one missing bit of six would by calculation have raised eight times as many false alarms. It also found that the sum of words missed two bits of a byte that two chunks cover. The test for that existed, and had not been run.

## The allowance of small transactions

A rename draws 4.4 KB on an allowance that is renewed once a second. A replica with a limit of 1 GiB or more reported none, so the allowance was 64 MiB, or 14,000 renames a second. The peak has 53,000.
Each of the others entered the ledger on every lane, and took an abort record to leave it: 12,431 records for 5,077 transactions in the benchmark.

In format 6 a shard that has drawn 32 MiB reports its limits, and once all its replicas have, the allowance is a sixteenth of the smallest, up to 1 GiB. That is the share that a small shard has always had.
The same run then logs 10,221 records. Reporting every limit from the start was simpler, but would have turned on the pacing of imports for every cluster.

## Parts of pages

A list of a split directory is a logged read, so the lanes' writes pay for it. Each owner decoded its entries and encoded them again, which was a tenth of the writes' instructions on the replica that answers.
They are now copied, as those of other lists are. The first form also copied records of format 3 in their own layout, and five tests showed that the bytes had changed.

Two smaller tries were taken back. Looking a split directory up before its neighbours saved 370 instructions of a crossing rename, and one climb for a reservation 130.

## Each step

Instructions are by callgrind, for each write of the mix with its share of renames and logged reads, and for each read.

| | A write | A read | What else |
| --- | --- | --- | --- |
| At the start | 19,940 | 4,210 | The longest round of a lane took 11.5 ms |
| Heads and answers without the general codec, a compact list to select from, a lone result inline, sessions prefetched, the sum of words | 18,770 | 3,880 | A write took 11 and 17% less time in two runs |
| The filter, and the running sum | About 18,470 | 3,880 | 7% less again in one run, and nothing in another. The longest round took 4.6 ms |
| Prefetching without waiting, the allowance, and [the store's first steps](a-write-at-a-third.md) | 15,300 | 3,250 | These were not measured apart |
| The store's later steps, and [parts of pages](#parts-of-pages) that are copied | 13,950 | 3,240 | The parts are 1,150 of that |

The machine's load was between 40 and 160 on 32 cores, so times moved by a fifth between runs. Old and new ran at the same moment, on neighbouring cores.
With the store's steps, a write of the mix took 0.67 of its former time in both of two runs, and a read 0.75 and 0.79. An operation with three replicas took 0.68, in one run.
In that run, beside a simulator on the same cores, the longest round was 17 ms against 19, so the 4.6 ms above is of one run without reads. The starting point is `fc5e80c7`, and no cluster was measured here.

## Flags of the build

These are of the benchmark, for the whole mix, after the filter and the running sum.

| | Instructions | Time, in two runs | The build |
| --- | --- | --- | --- |
| `cargo build --release` | 1 | 1 | |
| Fat link-time optimization and one code unit | 0.98 | 0.97, 0.85 | Mostly on one core. With counters for a profile it took 13 minutes on the busy machine |
| The same for x86-64-v3, with a profile | 0.81 | 0.96, 0.75 | |

So the plain build stays as it is, and `scripts/optimize.sh` adds only x86-64-v3 to the profile. The profile here came from the same workload with another seed, which flatters it. The processor's level was not measured by itself.
The script ran to its end, but the speed of its program, which has thin link-time optimization, has not been measured.

A check of the processor in `main` could itself use the newer instructions, and the standard macro for it is a constant in such a build. The GNU linker can mark the level in the program, and the C library then refuses
to start it. Under an emulator, a Nehalem printed `CPU ISA level is lower than required` and a Haswell ran it.

## What stands in the way

The aims were 0.35 of a plain write, 0.25 of a crossing rename and 0.5 of a `stat`. All are missed. A crossing rename still takes about 60,000 instructions, or 0.8 of what it did, which misses even the least that counts, 0.6.

No part of it is over a fifth. These are for both ends together:

| Part | Instructions | What could be done |
| --- | --- | --- |
| The commit in the store: finding the place again, shares, and the change | 15,000 | Keep the directory from the vote as a hint |
| The vote: parsing, the layout, the lookup and the reservation | 13,000 | Parse once for the locks and the vote |
| Parsing for the locks, their outlines and the filter | 6,800 | Lock only the end that a partition owns |
| The queue's entry, its checksums and its votes | About 13,000 | An entry of fixed size for two participants |
| Every lane judges the session and draws on the allowance | 1,200 a lane | Do it once, in the index |

By these estimates, a path of its own for pairs would save about 9,000, since the filter has already taken what pairs gained on locks. It would be a second copy of the queue's rules, so it was not built.
The floor is two writes in the store and two votes, about 18,000. Reaching it needs the state machine to keep what it has learnt from the vote until the commit.

A plain write still spends about 3,300 instructions in the lane: 800 on locks, 900 on its result, 750 on decoding and prefetching, and the rest on its session, the loop and the sweep.

## Later

The script was run again, and now also trains on three large servers with a spread volume. It took 33 minutes on a machine with a load of about 100. Its program carries the mark of x86-64-v3.
Under an emulator a Nehalem and a Sandy Bridge refused it with the same message, and a Haswell ran it.

The options that hid in `most_carried_bytes` are now a type of their own, `Rider`, which one file folds into that number and out of it. The bytes are the same, since a client does not know the log's format.
