# A drill with a hostile tenant

`gridlog drill hostile-tenant` starts a cluster with TLS, and has one tenant send every kind of request at its most
costly. A quiet tenant times its own requests meanwhile. This page is about how the drill measures.
[Charging tenants](charging-tenants.md) has the defences and the figures.

## The problem

An independent review showed that one tenant could exhaust a node's memory or stall a shard, in four different ways.
Our overload drill could not have found them. It sends load through the client library, which limits its requests in
flight, collects its results and reads its answers.

The drill was written from the list of requests in the wire protocol, before the defences and by somebody else. In its
first run, 16 of 18 attacks made the quiet tenant's p99 more than three times longer, the worst by 1,600 times. Most of
those attacks were not among the four that had been reported.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is the usual latency? | One calm period at the start; a calm period before each attack | One before each. On a shared machine, the calm p99 of writes ranged from 2 to 30 ms within that first run |
| How is memory measured? | Ask each node for its size every 100 ms; read the kernel's record of each process's peak | The kernel's. A node that is under attack is slow to answer, and a short peak falls between two samples |
| What makes the drill fail? | A slow p99 too; only failed requests and memory | Only those, so that the tests can run it on a busy machine. The slowdown is reported |
| Which certificate attacks? | One for the whole drill; a new one for each attack | A new one. A tenant that has used up its sessions can no longer write, which would make the later attacks harmless |
| How much CPU does the attacker get? | A thread for each connection; two threads in all | Two. Otherwise the drill measures the operating system's scheduler |

The quiet tenant's requests count in every period during which they were in flight, so a request that stalls until
after the attack is not missed. At the end of each attack a new client makes a volume and a file. That is what a full
session table or a full shard prevents, while clients that are already connected notice nothing.

## What the first version missed

- **It assumed that the worst attack is the fastest.** 2,000 cross-partition transactions a second stayed under every
  rate limit, and still filled a queue that all tenants share. There are now paced attacks too.
- **Its only victim was light.** Batchers spare a tenant that sends little, so it did not notice that a busy tenant was
  being throttled in the attacker's place. The paced attacks now have a busy victim.
- **One attack hid another.** Denied orders and denied reads were sent in one frame. Once a denied order ended its
  frame, the reads were never reached. They are now two attacks.
- **It grew the state only by creating files.** Renaming files to longer names grew it further than any import.
