# Sharing cross-partition transactions between tenants

## The problem

Two partitions commit one transaction for each trip through the log, which is under 1,000 a second. A tenant
is charged for processor time, and 2,000 transactions a second cost it 0.06 of a core, below the floor of its
rate. An independent review used that to keep a lock queue full, which harmed others in two ways:

- The queue [counted as the shard's backlog](one-machine-bottlenecks.md), so batchers throttled every busy
  tenant. The attacker was light, and so was spared.
- Creating, changing or deleting a volume also locks the root partition, which has one queue for all tenants.

The general lesson is that a signal which one tenant can raise while below its floor must not slow the others.

## Options

The machine had 32 cores and a load average of 50 to 130, and each figure is from one run. They show
only large effects. The honest tenant keeps 1,000 renames in flight between two volumes for 12 s, in a cluster
that has other tenants. Before any change, 2 of those timed out in a calm run, and 438 in a slow one.

| Option | Outcome |
| --- | --- |
| Bound each tenant's transactions in the root partition | Rejected on paper. Transactions that share only the root do not wait for each other, and 1,000 new volumes take two trips. The bound would make that 60 or more |
| Refuse any transaction that has 16 of its tenant's ahead at both partitions, and drop the backpressure | Stopped both attacks. But 424 honest renames timed out, since retrying is a lottery where a queue was fair. An overload of renames among many volumes took the median write from 112 ms to 1,508 ms, since waits add up along chains of partitions |
| Apply that bound only to the root; always name the partitions with long queues, and refuse transactions for those | Stopped both attacks. The same overload still had a median of 1,978 ms |
| **The same, but a tenant that is alone keeps the old backpressure** | Chosen. Nothing changes for its renames. Beside other tenants, 104 honest renames timed out |
| The same, and never refuse a light tenant | We expected it to be fairer. On a slow log, repeats filled the queue: 1,438 renames timed out, and so did all of the next 1,000 |

## The design

**The root is protected in execution,** because a burst arrives before any report can. A state machine names
its shared partition. A transaction for it is refused with `Again` if 16 of its tenant's are ahead in its other
partition. That is not enough, since those 16 may wait for a third partition with a long queue. So it is also
refused if a tenant that has such a queue anywhere is ahead of it. At first that meant only its own tenant, but
[others can share the partition](bugs-found-by-review.md). A tenant that queues behind such a tenant then counts as
one too, since waits pass along a chain of tenants. The decision uses only the global
state, so both participants make it alike. A journal of release 0.1 is replayed without it.

**Other queues harm only those who use their volumes,** so batchers deal with them. The root is never named.

## Measured

`gridlog drill hostile-tenant --attack paced-volume-changes --attack paced-renames --seconds 4 --memory-limit-mib 1024`:

| Attack | | A busy tenant's answers a second, calm | attacked | Slowest new volume, attacked |
| --- | --- | --: | --: | --: |
| Volume changes | Before | 55,071 | 7,497 | 3,221 ms |
| | After | 171,453 | 120,223 | 108 ms |
| Renames | Before | | A write timed out | |
| | After | 116,321 | 109,679 | 25 ms |

In a lane's test, a transaction behind 1,000 hostile ones waited 1,001 trips, and now waits at most 17.
Creating 1,000 volumes at once took 117 ms before and 142 ms after.

## What is left

- A tenant could chain 16 transactions for each of its volumes, and with hundreds delay the root by seconds. That ended when transactions came to lock ranges of keys and
  not whole partitions (7751697c), which also replaced the rule of 16. A new volume now waits only for commands that name it.
  `a_tenant_with_hundreds_of_volumes_delays_the_creation_of_no_other` shows it: one trip through the log, beside a chain of over 400.
- Beside other tenants, one that overloads its own volumes with renames waits longer, and less evenly, than it did.
