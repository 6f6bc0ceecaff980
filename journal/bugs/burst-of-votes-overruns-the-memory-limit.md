# A burst of range transfers took its source to twice its memory

**How it showed.** A client with all volumes asked for 400 range transfers of 400 KB at once, from 40 volumes of a shard that was 80% full.
The source's replica took 655 and 758 MiB in two runs, against a stated 384. The destination's state went to 280 MiB under a limit of 256.
The same data in 3,200 renames, which any tenant may send, took the source to 396 and 352 MiB.

**Cause.** A transfer carried its entries in its first vote, which nothing paced. [A rename was paced](burst-of-renames-overruns-the-memory-limit.md),
but only when its entries reached the log. That protected the target. The source had by then copied them into a vote, a batch and a link's queue,
for every rename of the burst. A lock queue limits that for one partition, and not for the shard.

**Fix.** The source's first vote has a *claim*, which says in a few bytes how much its payload will add. The limiter that paced
payloads now paces claims, and only a transaction whose claim was admitted is asked for its entries. The vote that brings them
still counts as an abort if an account has been stopped meanwhile. A transfer that adds over 4 KiB takes this way too.
What it adds includes the placeholders for its directory, so empty transfers into a deep directory are paced as well.

The source now takes about 250 to 270 MiB in both bursts.

At first a rename's claim was a vote of its own, so that only a rename which would succeed was counted. An independent review found that this trip took renames past the
timeout of a transaction. With syncs of 400 ms, three of four renames of a directory of 500 files were aborted again and again for 15 s.

**The other votes** are not paced, and need not be. Entries or routes travel in a first vote only if they add at most 4 KiB. All other facts
have a fixed size, or have a few numbers for each directory on a path that the command names. [The ledger](small-requests-overrun-the-memory-limit.md)
counts [those too](deep-votes-outgrow-their-footprints.md). They also count against their tenant's share of the memory for results.

**Tests.** `a_burst_of_range_transfers_grows_its_destination_at_a_bounded_pace_and_loses_nothing` and its twin for renames, which both bound the votes
that wait to be logged, `a_payload_whose_claim_was_admitted_before_its_target_was_stopped_does_not_add_to_it`, `a_claim_takes_no_trip_of_its_own_towards_the_timeout`, the planted bug
`transfers-not-paced`, and the case of this name.

**Cost.** Such a transfer takes one more trip through the log, and its source encodes its entries twice. A rename that fails uses its volume's share of the rate too. Transfers share the rate
of renames, which is 40 to 160 MiB a second for the whole cluster. Votes have a new fact. A journal of format 2 is replayed without it.
