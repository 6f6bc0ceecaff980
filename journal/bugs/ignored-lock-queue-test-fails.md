# The sweep of overloaded lock queues fails in some seeds

This bug is still open.

**How it showed.** With 100 messages a second, 24 clients and 4 partitions, about one seed in eight had not answered every transaction 30 s after the
load ended. The test was ignored.

**Cause.** The test's clients send each failed transaction again until it is answered, so the overload goes on until the whole backlog has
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

**What is left.** The system is unchanged, and `a_lock_queue_drains_in_every_cluster_of_a_sweep` is expected to fail. Its 370 runs all end if each
transaction may take two trips, but that limit is looser than 30 s, so it does not replace it.

**Test.** `no_transaction_is_left_two_seconds_after_an_overload_in_any_cluster_of_a_sweep` is new, and passes. It silences the clients at the height
of the overload, and demands that no transaction is undecided 2 s later. The timeout of transactions is enough for that: it also passes if no queue turns any away.
Without the timeout it fails.
