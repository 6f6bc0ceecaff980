# long-outage-ends-a-watch

**Found by** an independent test of clients.

**How it showed.** After its shard had been down for 930 s, a watch that had never stopped asking gave `trimmed`.

**Cause.** A batcher renewed a watch only for a question that it sent on, and it refuses those for a dead shard.

**Fix.** It also renews the watch of a question that it refuses as `unavailable`.

**Test.** `a_watch_is_renewed_while_its_shard_is_down`.

**Cost.** None beyond the renewals that a live shard would have had.
