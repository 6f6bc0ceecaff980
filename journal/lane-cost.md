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
