# Thirty thousand gathered calls did not end

The Python client's own example, `asyncio.gather` over a list of creates, was tried with longer lists. 3,000 took 0.2 s, and 30,000 had not ended after 30 s.

Every call began at once. An attempt is given a second, and the loop needs longer than that to get through so many, so its work was mostly retries.
Batches never showed it, since they keep 1,024 calls in flight.

All calls of a loop now take turns in the same way. A plain semaphore would have let the calls for one dead shard hold up all others until they timed out.
So when no call has ended for 0.1 s, those in flight stop counting.
