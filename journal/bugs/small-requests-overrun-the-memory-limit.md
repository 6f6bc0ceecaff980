# Small transactions took a replica past its memory

**How it showed.** Sixteen tenants sent 25,000 transactions a second to a full shard of 64 MiB, while the acceptor's syncs took 200 ms. Each had
about 50 bytes, and named five empty partitions. The replica took 191 to 239 MiB in four runs, against a stated 192. Writes that wait for a lock
took it to 187 MiB on a slower log. They did not pass the bound in any run, but nothing kept them from it.

**Cause.** There were two.

- [The ledger](wide-transactions.md) left out transactions of up to 16 KiB. They were held back only once a replica had measured them and told the
  batchers. Even then each session's oldest write is let through, and a client can call every write its oldest.
- A replica can react only to what it has seen. What it has not seen is bounded by the windows, which bound time. So the slower the log is, the
  more writes it holds, and a write of 30 bytes can take 2 KiB.

**Fix.** Small transactions now enter the ledger too, so every replica refuses the same ones before any participant stores them. An entry costs
one more record when the transaction ends. So small ones first draw on an allowance of half the pool, for which no record is needed.
The allowance is renewed at most once a second, and only by the end of a transaction that began after the last renewal. Time alone would not do,
since no transaction ends while votes and aborts cannot be logged.

The ledger cannot count waiting writes, because only their own lane knows that they wait. So each replica also tells the batchers how much memory it has for
writes in flight, and they keep their windows at the log within that. A replica also measures its state after so many positions, and not only after so many bytes.
This covers waiting writes, stored results and small creates alike. It decides no result, since a write that it holds back has not been logged.

The same room also paces the oldest writes, which had a pace only for each tenant and batcher.

The case now takes about 115 MiB.

**The sum,** for a limit of 64 MiB:

| What | At most | Enforced by |
| --- | --: | --- |
| Undecided transactions | 8 MiB in the pool, three allowances of 4, and one transaction beside the pool | The log |
| Stored results, and all that is in lock queues | 16 MiB | The batchers, after a measurement |
| Oldest writes of tenants that are over their share | 16 MiB a second. Each is freed by the next sweep, which takes a second | The batchers |
| Writes since the last measurement | 4,096 positions and one round, which is about 8 MiB | The replica |
| Writes that are not logged yet | 16 MiB, and one request for each tenant and batcher | The batchers |

These are separate worst cases, and a full shard has no room for all of them at once. Attacks with up to 40 tenants or 8 batchers, slow syncs and a frozen
shard took such a replica to at most 168 MiB. They used small and long transactions, waiting writes of 30 bytes and of 255 KiB, writes to empty partitions, and logged reads.

Writes that are logged and not yet applied are bounded by the shard's windows, which hold under 100 ms of the replica's own work.

**Tests.** `small_transactions_are_bounded_for_as_long_as_no_vote_or_abort_is_logged` and the two tests after it,
`the_writes_in_flight_on_a_slow_log_are_no_more_than_a_small_replica_has_memory_for`,
`the_oldest_writes_of_many_tenants_together_are_paced_by_the_replicas_memory`, the planted bugs `allowance-without-end`, `small-footprints-kept` and
`windows-ignore-memory`, and the case of this name.

**Cost.** Every lane now decodes every transaction of its shard. Beyond about 1,000 renames a second at a limit of 64 MiB, or 17,000 from 1 GiB up, each takes one more
small record after its answer. On a slow log, small replicas get fewer writes: the case admits 8,000 to 18,000 transactions, where it admitted over 100,000.
The ledger has new fields, and so has a replica's pong. A journal of format 2 is replayed without the ledger, as before.
