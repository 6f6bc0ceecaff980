# shard-never-catches-up

**How it showed.** The acceptors' syncs took 42 ms. Both replicas of a shard restarted under load, and 39 s later neither served. With syncs of 350 ms,
every replica stopped serving without any restart.

**Cause.** A download of votes was given up after four timeouts, 500 ms in all, and the late answer was thrown away. An answer took up to eight loads from
the disk, and each load waited for a sync or two. Only the acceptor that had listed a vote first was ever asked for it, and listing needs no disk.

**Fix.** A short timer now asks again or asks another, and never ends the download (`survey/download.rs`).

- A late fetch goes to the holder's whole column under the same ticket, and the download goes on with whichever acceptor answers.
- A fetch, or a request for a page of headers, is repeated only once no answer to it can be on the link.
- A download fails if the holder says that it lacks the votes, or after 10 s without any vote. Each such failure doubles the next wait, up to 80 s.
- An acceptor answers a fetch that is 500 ms old with what it has loaded. It gives a slow disk several loads together, one more for each 25 ms that a sync takes, up to eight.

**Why it is safe.** Surveys decide as before which vote is wanted for each slot. From an acceptor other than the one that listed it, a download takes only a vote of
exactly that ballot. A ballot proposes one value for a slot, so this is the same vote, whatever the state of that acceptor's disk and whichever process speaks for it. A lower vote may never
have been chosen. A higher one would do as well, but the argument would then depend on the other acceptor's past, and nothing is gained.

**Test.** The scripts `a_replica_catches_up_from_acceptors_whose_syncs_are_slow` and `a_replica_fetches_from_another_acceptor_if_the_nearest_ones_disk_hangs`, the unit tests in
`survey/download/tests.rs` and `acceptor/fetches/tests.rs`, and the planted bug `any-acceptors-vote-is-taken`. The fault suite's cases of this name and `slow-syncs-stop-every-replica`, unchanged.

**Cost.** A late fetch may be answered by every acceptor of a column. If the only acceptor that has the sighted vote dies, the download waits 10 s where it waited 0.5 s.
On a slow disk an acceptor holds up to 16 MiB of loads for replicas, where it held 2 MiB. Listings for replicas and acceptors now use the connection for large messages.
