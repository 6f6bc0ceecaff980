# lone-vote-beside-a-slow-disk

This is what [lone-vote-behind-a-bad-link](lone-vote-behind-a-bad-link.md) had left where disks are slow. The outage used to last as long as the fault. It then ended by itself, but [too late](#shorter-waits).

**How it showed.** An independent review scripted that fault beside slow disks. One acceptor of three had the only vote for a large value, and could not send it to the proxy leader. Another's syncs took 1 s.
No term opened in the 150 s that were tried, and one did once the link was mended. With syncs of 300 ms at both other acceptors, it took a minute or more. Syncs of 50 ms did no such harm. Nothing was lost.

**Cause.** A campaign that passed over the holder took its listings after all once it had heard nothing for one timeout. A slow sync of a promise is such a silence.
So the holder completed the quorum again, and the new term waited for the same vote.

A long link did the same harm. A probe that has a quorum waits only 5 ms for the other acceptors. One that was further away took no part in the election, so the holder seemed to be needed.

**Fix.** Such a campaign now asks the acceptors why it has stalled, as any other does. It takes the holder's listings only if the others cannot make a quorum, or if their disks have done nothing for 10 s.

A leader also counts the voters that have enrolled in its ballot when it judges whether it can do without a holder. Its next probe waits for them, for up to 300 ms. Neither decides what counts in an election.

**A second cause** showed on real processes, where service still stopped in four faults of five. Each new term opened, and then gave another slot to the proxy leader behind the bad link. That proxy counted as a second
away from the acceptors, but the other needed the slow disk, and so looked no better. An acceptor whose link lags now also counts as six times as late as its column's slowest disk.
And a proxy that lags gets slots as a last resort only once the others have had two rounds of voting in which to ask, since on a slow disk their windows stay full for that long.

**Test.** In `crates/log/protocol/tests/scripts/bad_links.rs`, these fail without the fix:

- `a_lone_vote_is_passed_over_though_another_acceptor_has_a_slow_disk`
- `a_lone_vote_is_passed_over_in_one_more_ballot_however_slow_the_other_disks_are`
- `a_lone_vote_is_passed_over_though_another_acceptor_is_far_away`
- `a_proxy_behind_a_bad_link_gets_no_slots_though_the_other_needs_a_slow_disk`

`a_campaign_takes_the_holders_listings_after_all_if_another_acceptor_fails` covers an acceptor that dies, and a disk that hangs.

**Cost.** If another acceptor's disk hangs during that campaign, the leader turns back to the holder after 10 s, and not after one timeout.
If the links of every proxy leader lag beside a slow disk, the leader waits longer for a slot that is stuck.

## Shorter waits

The leader still waited four rounds of voting for the proxy leader behind the bad link, and as long again for the lone vote. Each round may take two syncs, and [each election takes more](failover-takes-several-syncs.md).
On real processes, service returned after 6 to 11 s with syncs of 300 ms. With syncs of 1 s it took 12 to 21 s, and sometimes had not returned when the fault ended after 23 s.
In several of those faults a new session then still got no answer within 20 s, which was not traced.

A value that its proxy reports as still crossing a link is waiting for no disk. So the leader now leaves the disks' delay out of its wait in two cases: the next ballot can do without the vote's holders, or another proxy does better
and no ballot has yet been taken in vain. That is the wait that quick disks always had. The later, longer waits that thin links need are unchanged.

The script `a_bad_host_beside_a_slow_disk_is_left_within_two_seconds_and_eight_syncs` failed before. The syncs of its two elections remain, as [failover-takes-several-syncs](failover-takes-several-syncs.md).
