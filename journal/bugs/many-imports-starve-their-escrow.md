# Many imports starve their own escrow

**How it showed.** On 66 machines, 30 loaders imported 192 pieces at once into an empty volume of 233 partitions. The log carried 300 MB/s, and the state grew by 20 to 30.
The home partition's shard told 260 writes a second to come again, and ran 5. Pausing 22 loaders for 40 s ended it for good. `fc5e80c7` had the same phase, and left it after 130 s.

**The cause,** by reading and not reproduced on one machine. A partition that lacks escrow redirects an import, and the client sends it again as a transaction with the home partition.
That carries the whole batch, though it imports only the first entry. One tenant may have a third of a lock queue's 32 MiB in new commands, which is about 21 batches of 500 KB.
The rest are refused and sent again whole, and those copies slow the trips of the transactions that would win the escrow.

**What was done.** The benchmark's loaders now begin with 32 pieces between them, and each adds one for every piece that it finishes. That has not been run on many machines.

**What is left.** Other importers can still meet it. The client should send only the first entry in such a transaction, and pause for longer after a large command has been refused.
