# fetch-waits-for-a-vote-that-is-gone

**How it showed.** In seed 63000385 of the simulator, a replica stayed at slot 4 for 27 s after all faults had ended. Meanwhile the log was not trimmed, and the run missed its deadline. Nothing was lost, and its peers served.

**Cause.** An acceptor had listed a vote of round 12 for slot 5, and then lost its disk. It caught up with the vote of round 11 for the same value, and by then no acceptor had the later one.
The replica rightly took no vote below the one that it had sighted. But it gave up a download at once only if the holder's answer was empty, so it asked again until its long timeout ran out.
An acceptor that catches up downloads votes in the same way.

**Fix.** A holder that answers with a lower vote than it listed has lost that vote too. The download fails at once, and a new survey begins. Which votes count has not changed.

**Test.** `a_holder_that_now_has_a_lower_vote_than_it_listed_fails_a_download_at_once`, which fails without the fix. The seed passes with it.

**Cost.** An acceptor that is catching up then needs another election, even where a peer of the holder could still have sent the vote.

## A second way, which that fix missed

**How it showed.** In an independent attack, a replica listed a vote, its holder died with the leader, and the next leader had the slot voted again. The shard stood still for 10 s.

**Cause.** The living acceptors now had a *higher* vote. That counts only from the holder, so the replica dropped their answers and kept asking.

**Fix.** A peer's answer that has nothing but higher votes fails the download too. Peers are asked only once the holder is late, so a prompt holder is not affected.

**Test.** The script `a_replica_does_not_wait_for_a_vote_that_the_living_have_cast_again`, and the planted bug `fetch-waits-for-a-recast-vote`.
