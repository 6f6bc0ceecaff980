# slow-syncs-refuse-writes

**How it showed.** With syncs of 100 ms, whatever their size, 29% of 11,500 writes a second were answered. With syncs of 2.5 s on every acceptor, none
were, and reads could stop too.

**Cause.** A proxy leader took a round without a queue to last 50 ms at most, so windows could only shrink once it lasted longer. Behind that were
other fixed times. The leader gave up a slot after 2 s. Its ticks used up the proxy's 16 rounds. Rates were averaged over 200 ms, and so fell to nothing between
two syncs. A batcher called the log down after a second. Replicas dropped a payload before its votes came. And a client that had no result after half a second moved to
another unbatcher, which lost the results that were on their way.

**Fix.** Each of these now follows the measured time.

- A round without a queue is the quickest light round of the last second, up to 5 s. It counts only as far as the acceptors' own reports explain it, so a queue on a link cannot
  widen the window. The proxy's window covers four such rounds, since a slot that has waited for room just misses a sync, and its slots are spread over that time.
- The leader waits at least four times the reported voting delay. Ticks do not count as rounds.
- Rates are averaged over at least one round, and a batcher waits for twice the log's horizon before it repeats a batch or refuses writes.
- A value that took over half a second is relayed to the replicas.
- A batcher tells its clients how long the log takes, and they wait three times that before they move.

**Test.** `crates/log/protocol/tests/scripts/slow_syncs.rs`, the client's `it_waits_where_it_is_for_the_results_of_a_log_that_is_known_to_be_slow`, and the fault suite's
`slow-syncs-refuse-writes` and `slowest-syncs-stop-all-service`.

**Cost.** One more field in a batcher's welcome. On slow disks a real outage is reported later, after about four rounds. A write takes two syncs. Beginning a
segment of the vote log took five more, which was [a bug of its own](slowest-syncs-refuse-writes.md). For the first few syncs after the disks slow down, writes are refused.
