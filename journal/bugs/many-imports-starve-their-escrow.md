# Many imports starve their own escrow

**How it showed.** On 66 machines, 30 loaders imported 192 pieces at once into an empty volume of 233 partitions. The log carried 300 MB/s, and the state grew by 20 to 30.
The home partition's shard told 260 writes a second to come again, and ran 5. Pausing 22 loaders for 40 s ended it for good. `fc5e80c7` had the same phase, and left it after 130 s.

**The cause.** An import whose owner lacked escrow was sent again as a transaction with the home partition. So was the first import of each client, which knows no routes yet, and any that met a stale route.
Such a transaction locks the whole volume in the home partition, so they run one at a time, for three trips each. One tenant may have a third of a lock queue's 32 MiB in new commands, which is about 21 batches of 500 KB.
The rest were refused and sent again whole, and those copies slowed the trips of the one that ran.

**A wrong guess.** This page first said that such a transaction imports only its first entry, so that the client need send no more. That is the rule of older logs. An import is atomic now, and its first entry cannot go ahead.

**Fix.**

- The client asks for the escrow with `Op::Escrow`, which is new in format 6. It has about 100 bytes, changes no entry and locks one name, so many run side by side. The import is then sent to its owner alone again.
  The owner only wishes, so a request never causes a count. Near a full quota the grant is too small, and the import becomes a transaction as before.
- An import that may have one owner learns that owner's route, and is sent there alone.
- A command that a replica tells to come again rests once more for each 64 KiB of its size.

We also thought of granting escrow in the transfer that makes a new holder. That would save two trips, but only where boundaries are declared, and the first imports would still have gone to the home partition.

**Cost.** An import that lacks escrow passes through the log twice, as it did. A numbered import, as a gateway sends it, is still a transaction with the home partition, which stores its result. Only the longer rest helps those.

**Tests.** `a_burst_of_imports_by_new_clients_into_empty_ranges_takes_no_transaction_with_entries` on real processes, and `requests_for_escrow_run_side_by_side_and_bring_enough_for_a_whole_load`.
The benchmark's loaders still begin slowly.
