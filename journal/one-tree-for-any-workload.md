# One tree for any workload

A stress test found that spreading made ordinary workloads slower than leaving their volume whole. This page has each change with its own gain.
Unless it says otherwise, a figure is from four cores of a machine with a load average of 40 to 95, with 2 shards of 2 replicas and a build without link-time optimization.
Trust only ratios of two or more.

## A cut that does not help

The planner cut `rename-heavy` at a quarter of a thread. On 8 cores the volume then carried 160,000 operations a second, where it had carried 580,000.

- A rename across a cut was priced at 2.5 local ones on each side. It is now priced at 3.5. The benchmark below gives over 5 with warm caches, which flatter the local rename. The stress test's figures give about 4.
- A rename that crossed already was charged again, so a busy piece could not be cut further.
- A first cut that multiplies the work by over 1.75 waits for half a thread, and is then on trial for 10 s.

| Option for the trial | Outcome |
| --- | --- |
| Count the free cores, and predict | Rejected: no node knows what else shares its machine |
| Gather any volume whose load would fit in one thread | Rejected on paper: a volume that has collapsed looks light, and is cut again once it is whole |
| Compare the load carried before and after, and pause twice as long after each failure | Chosen. In a test with four hours of steady demand, a useless cut is tried five times |

With four lanes, offered 200,000 a second, the volume was cut and carried 76,000 before. It now stays whole and carries all of it. With eight lanes on the same four cores, offered 300,000, it was still cut,
and carried about 62,000. The planner then gathered it, and it carried 172,000. The gathering took 30 s with one transfer in flight, so it now counts as urgent.

The trial cannot tell a fall in demand from a fall in capacity. Nor does it notice a cut that passes, and then limits a demand that rises later.

## A write that will fail

A `mkdir` of an existing directory waited for every rename into it, and held up the later ones. It now fails at its own position. The replica asks the state machine
whether the write would fail, and then runs it as usual, so its result is stored like any other. A copy of a write that is already waiting is refused first.

`mkdir-and-rename`, at 40,000 a second in one volume of seven ranges, in two alternating runs:

| | Median of writes, ms | p99 | Refused | CPU an operation, µs |
| --- | --- | --- | --- | --- |
| Before | 156, 113 | never | 7,622, 3,335 | 106, 107 |
| After | 11, 10 | 37, 27 | 0 | 63, 66 |

A transaction's first participant is now asked the same before it takes any lock. So the home partition alone answers the `mkdir` of an existing volume, which used to stop all the volume's writes there for a trip.
Any holder with an entry alone answers the `delete` of a split directory, and the client puts a holder first for that. It does not first list the directory to find one, so the delete still waits if that holder has nothing.
A `mkdir` with parents locks its whole volume, so one whose directory exists now passes the locks too.
A failure that only another participant can see also still waits, as when a numbered write is anchored away from its path. Its result must reach the anchor, and only a vote takes it there.

## A full quota

64 callers create and delete under a limit of 2,000 names, in a directory of eight ranges. Each row is one run. The whole directory had a p99 of 18 to 28 ms.

| | p99, ms | Slowest | Operations a second |
| --- | --- | --- | --- |
| Before: a write that loses the room which a count found is told to retry | 321 | 1,605 | 2,535 |
| It waits for the next count, if that room has been promised to others | 195 | 1,037 | 3,133 |
| It also waits if a grant has committed while the count ran | 88 | 163 | 3,571 |

It still never waits for a holder's reservation, whose transaction may be waiting for this one's locks.

**An open loop still collapsed.** `quota-churn` alone, at 10,000 a second in eight ranges, has a p99 of 4 s for writes both before and after. Whole, it has 5 to 7 ms.
We had guessed that retries were the whole cause. But a refusal is exact only at a position where the quota is truly full. Room that a delete frees takes three trips to reach a waiting create, and
further deletes come meanwhile. So counts hardly ever find the quota full, and the surplus creates are neither granted nor refused. A closed loop escapes only because its callers all end up waiting.

[A short pause of the deletes](bugs/full-quota-collapses.md) has since fixed that.

`quota_get` of a directory with up to 16 holders is now one logged read. In that open loop, its median went from 70 to 13 ms and its p99 from 592 to 69.
With more holders the count stays, since all who wait share its cost.

## Spreading

Each step of a move waits for the busy lane, so the window sets the rate. It went from 3 transfers to 12. A survey and a claim also count a range's bytes now, where they copied them, and the claim parsed them too.
We made both changes together. At 250,000 operations a second, 77 MB moved in 5 s where they took 9. The p99 of those 12 s rose from 1.1 to 1.4 s, and the mean rate from 236,000 to 250,000.

## A rename between partitions was still dear

[Later work](cheaper-transactions.md) has nearly halved this.

`cargo run --release -p gridlog-execution --example renames` runs one replica's lanes without a network. A rename takes 3.4 µs within a partition and 37 to 39 between two.

| Part | Share of the profile |
| --- | --- |
| The state machine's commit, of which changing the store is a fifth | 19% |
| Its vote | 12% |
| Its tally | 6% |
| The lock queue, with its votes and checksums | 26% |
| The ledger of footprints, which every lane keeps once the allowance is spent | 7% |
| Decoding records | 5% |

No function has over 7%. We tried four small savings together (`e51c5823`): prefetching at each vote, sorted runs in place of the map of granted locks, no look at the store for a foreign path, and
indexing records by their first byte. A rename then took 41 to 43 µs, and 40 to 42 without the prefetching, against 38 to 39. We took them back. This benchmark's caches are warm, so a real lane may differ.
Halving the cost needs fewer steps, such as one record for a lane's votes and one call for the tally and the commit.
