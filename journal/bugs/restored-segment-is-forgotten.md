# restored-segment-is-forgotten (open)

**How it shows.** Seed 44094261, the only one of 100,000 fresh seeds that failed at `43d58b03`, breaks the oracle of durability. An acceptor's first segment was damaged, so it restarted as a lost disk, without its last promise.
An earlier copy of that segment was then put back, and at its next start it reported that promise again. After a power cut it had forgotten it once more.

**The likely cause,** from reading. The head of the second segment was written while the first was damaged, and so sums it up without the promise. The first is then recycled, since it has no untrimmed vote.

**Why no harm is known.** At both starts the acceptor said that its disk was lost, so no quorum counted on what it remembered. It votes again only after a later election has admitted it, whose promise it writes anew.
Nobody else has checked that argument.

**The fix that is left to try.** A start that reads more from the older segments than the newest head says could write a new head. Nothing was tried, since the seed was found too late to test a change to the vote log.

**Test.** `an_acceptor_remembers_a_promise_that_it_has_read_from_a_restored_segment` replays the seed, and is expected to fail.
