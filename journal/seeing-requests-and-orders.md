# Counting requests, and recording orders

An operator could not see which tenant sent what, which errors it got, when the last backup was, or who had changed the cluster. Gateways had no metrics.

## Where to count

| Option | Outcome |
| --- | --- |
| At batchers | They know the tenant's name and the request, but never see the result |
| At unbatchers | They pass answers on undecoded, and know no operation |
| A registry shared by a process's threads | It needs no plumbing, but lanes would contend for it, and the simulator runs many nodes in one process |
| **A table for each lane, passed on with its measurement of memory** | Chosen. That happens at least twice a second, so a round costs nothing more. Refusals are counted where they are made |

Replicas know a tenant only by a hash. Sending them names would need a new record. Instead, whoever verifies a certificate shows its name, hash and expiry as one metric, and a recording rule joins the two. That
metric also gives the alert on clients' certificates. It has the latest expiry that a name has shown, so one host that missed a renewal goes unnoticed if it shares its name. The earliest would alert for ever on a connection that outlives its certificate.

The log cannot name an operation, so `Labels` is a new optional part of a state machine. No existing part sees both requests and results. The namespace reads one byte, or for `Make` also its kind.

| Measured | Result |
| --- | --- |
| Naming and counting one request, in a loop on a busy machine | 19 to 21 ns with one tenant, and 23 to 25 ns with 400. That is 0.2% of the 12 µs that an operation cost at the highest rate |
| CPU for an operation at 1,000,000 a second, on 32 quiet cores, alternately | 21.87, 22.05 and 22.10 µs before, and 22.02, 22.05 and 22.05 µs after. The difference is within the noise |

A search for the highest rate is good only to 10%, so we later compared what an overloaded cluster carries. One build was `c84851ec`, with every node scraped once a second. The other returned at once from the three counting functions, and was not scraped.
Each ran the mix on 4 million files and 32 cores, alternately: 8 s at 2 million a second, and then 12 s at 4 million.

| Pair | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Millions a second carried, without and with | 2.51, 2.56 | 2.96, 2.19 | 3.24, 3.30 | 3.33, 3.49 | 3.54, 3.60 |
| µs an operation at 2 million, without and with | 8.49, 9.47 | 9.32, 8.83 | 9.88, 9.72 | 9.70, 9.82 | 9.82, 9.88 |
| Seconds that the host withheld | 167, 85 | 65, 171 | 0.8, 0.8 | 0.6, 0.4 | 0.6, 1.0 |

In the three quiet pairs the mean CPU differs by 0.1%, and no pair by more than 1.7%. The carried rate rose from run to run whichever build it was, so it shows only that the cost is below that drift.

## Where to keep the audit record

| Option | Outcome |
| --- | --- |
| In the log | It would be replicated, but a vouch and a backup from replicas are given just when no log runs |
| Only in nodes' logs | `--log warn` would hide it, and the leader changes |
| **In a file on the node that takes the order, merged by `gridlog audit`** | Chosen. Every leader node also records each change that took effect, in case the one that took the order died |

The file is never rotated. A record has about 150 bytes, and a starting node reads only the last 256 KiB. Orders that are denied are only counted, since any tenant could otherwise fill the disk with them.

## Volumes, certificates and restores

| Where to record a change to a volume's limits | Outcome |
| --- | --- |
| The command tells the nodes afterwards, as a backup does | A pipe or a gateway would leave no record |
| At the replica | It knows the result, but not the caller's name, and a replay would record it again |
| **At the batcher** | Chosen. It knows the name, and not the result. Other writes pay for a look at their path, up to its second slash |

The main mix sets volumes' quotas hundreds of times a second. So these records are capped for each hour, and are not synced. No existing limit could serve, since flow control bounds a rate of work and not a file's size.
