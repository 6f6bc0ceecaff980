# The sweep of overloaded lock queues failed in some seeds

**How it showed.** With 100 messages a second, 24 clients and 4 partitions, about one seed in eight had not answered every transaction 30 s after the
load ended. The test was ignored.

**Cause.** The test was wrong. Its clients send each failed transaction again until it is answered, so the overload goes on until the whole backlog has
passed through four locks, and the size of that backlog depends on the seed. A trip takes about 110 ms there. [Conflicting transactions](../../docs/sharding.md)
run one for each trip, which is about 270 in 30 s, and the slowest of 30 runs had over 400. It answered 9 a second. The queues themselves stay short, since
the excess is turned away.

We tried to raise the rate, on 30 runs that ended after 8 to 44 s:

| Change | Slowest run, in seconds |
| --- | --: |
| Always let one transaction wait for a lock | 72 |
| Let two wait, and for three trips | 63 |
| The client sends no attempt that cannot end before its deadline | 37 |
| The client rests for as long as its refused attempt took, and doubles that | 39 |
| Both of the last two | 32 |

None made the limit certain, so none was kept. About half of the time for which locks are held goes to transactions that another participant has turned
away. Avoiding that would need participants to know each other's queues.

**Fix.** The system is unchanged. Two tests replace the one, with the same shapes, seeds and load:

- `no_transaction_is_left_two_seconds_after_an_overload_in_any_cluster_of_a_sweep` silences the clients at the height of the overload, and demands that no
  transaction is undecided 2 s later. That is what flow control promises, and the old test did not check it.
- `a_lock_queue_drains_in_every_cluster_of_a_sweep` still demands that every request is answered within 30 s, unless running the answered transactions one
  after another, with two trips for each, would take longer. For a large backlog this is looser than the fixed limit.

The two tests with single shapes keep the fixed limit.

**Cost.** About three minutes of processor time in the tests.
