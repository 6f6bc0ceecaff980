# ignored-lock-queue-test-fails

**How it showed.** With 100 messages a second, 24 clients and 4 partitions, about one seed in eight had not answered every transaction 30 s after the
load ended. The test was ignored.

**Cause.** There were two.

- **The two proxy leaders were in step.** Each pauses for 110 ms after a slot there. In about half of the seeds both began at the same moment, and went on asking for slots
  within a millisecond of each other. A vote that had just missed one had then missed both, so a trip through the log took 110 ms, where it took 55 ms in the other seeds.
- **The test gives every backlog the same 30 s.** Its clients send each failed request again until it is answered, and how many that is depends on the seed.
  [Conflicting transactions](../../docs/sharding.md) run one for each trip, which is about 270 in 30 s, and some runs have over 300 writes to make. Others have about 130,
  and would have passed at half of that rate.

**Fix.** A proxy leader lengthens a pause of over 5 ms by a random part of up to an eighth, as Floyd and Jacobson (1994) advise for periodic senders. That alone left
one of 120 runs of the slowest shape over 30 s.

The test passes with its limit of 30 s and all its seeds, and is no longer ignored. It passes narrowly: a seed with a large enough backlog can still need more than 30 s.
A second test demands the documented rate: the backlog must be gone after 2 s and one trip for each write. It has the same clusters, loads and seeds, with 30 more runs of the slowest shape.
It does not replace the first, since its limit is over 30 s for the largest backlogs.

| Of the sweep's 18 shapes | Runs | Most time for each write, in trips | Its limit is under 30 s in |
| --- | --: | --: | --: |
| Without the random part | 180 | 1.14, which fails | 162 runs |
| With it | 540 | 0.84 | 469 runs |
| With it, in four of the tightest shapes | 540 | 0.95 | |

These changes were tried before, on 30 runs that ended after 8 to 44 s, and were not kept:

| Change | Slowest run, in seconds |
| --- | --: |
| Always let one transaction wait for a lock | 72 |
| Let two wait, and for three trips | 63 |
| The client sends no attempt that cannot end before its deadline | 37 |
| The client rests for as long as its refused attempt took, and doubles that | 39 |
| Both of the last two | 32 |

Counting waiting transactions against the window cannot help here. The lock queues are short, since the excess is turned away, and the backlog is in the clients.

**Test.** `a_lock_queue_drains_in_every_cluster_of_a_sweep`, `a_lock_queue_drains_at_one_write_for_each_trip_in_every_cluster_of_a_sweep`, and `two_busy_senders_with_long_pauses_fall_out_of_step`.
`no_transaction_is_left_two_seconds_after_an_overload_in_any_cluster_of_a_sweep` silences the clients at the height of the overload, and demands that no transaction is undecided 2 s later.

**Cost.** A proxy leader with such long pauses fills about 6% fewer slots, each larger. The runs whose proxy leaders happened to alternate exactly are slower than they were.
With the default `messages_per_second` the pause is under 5 ms unless the cluster has about 90 replicas, and nothing changes.
