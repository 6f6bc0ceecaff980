# lone-vote-beside-a-slow-disk

This bug is open. It is what [lone-vote-behind-a-bad-link](lone-vote-behind-a-bad-link.md) has left where disks are slow.

**How it showed.** An independent review scripted that fault beside slow disks. One acceptor of three had the only vote for a large value, and could not send it to the proxy leader. Another's syncs took 1 s.
No term opened in the 150 s that were tried, and one did once the link was mended. With syncs of 300 ms at both other acceptors, it took a minute or more. Syncs of 50 ms did no such harm. Nothing was lost.

**Cause,** from reading. A campaign that passes over the holder takes its listings after all once it has heard nothing for one timeout. A slow sync of a promise is such a silence.
So the holder completes the quorum again, and the new term waits for the same vote.

**A likely fix,** which has not been tried, is to go on dropping those listings for as long as the inquiry shows that the others are only syncing their promises.

**Test.** The script `a_lone_vote_is_passed_over_though_another_acceptor_has_a_slow_disk`, which is expected to fail.
