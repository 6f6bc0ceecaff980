# leader-gets-no-listings

**How it shows.** We reran [lone-vote-beside-a-slow-disk](lone-vote-beside-a-slow-disk.md) on real processes, with the leader too on the host that dropped large packets. It took five ballots in a row and won none.
The standby got its turn after 15 s. Nothing was lost.

An independent review found a second form in a script. Two acceptors' listings took 800 ms to reach any leader node, and one of them had syncs of 300 ms. With two or three leader nodes none was elected in 30 s,
and with one it took 1.5 s. Commit `766c1b1c` does the same. A likely cause is that the nodes take turns, and each forgets its longer timeout when the other answers its ping.

**Cause** of the first form, from reading. A slow disk leaves many slots in flight, so an acceptor's listing does not fit in one packet. Probes and promises do. The leader therefore begins one campaign after another, and its standby takes that for a sign of life.

**What was tried.** A campaign that had the promises of a quorum, and too few of their listings, invited a standby. An independent review found that no leader was then ever elected if listings were slow for every node,
since none tried often enough for its timeout to grow. That was worse, so we undid it. Letting each node give way only once in 30 s passed the scripts of both cases, but had no review and was not kept.

**Fix.** A stalled campaign already asks the acceptors why. If a quorum has promised and still keeps that promise, only listings are missing, and a new ballot would wait for them again. So the campaign goes on, as it does for slow disks,
and invites a standby once. A node that was itself invited invites nobody until its campaign is overdue, which needs no timer of 30 s. Neither changes what wins an election.

The second form had another cause than we guessed. A late promise renewed the campaign's timeout, but did not count as activity. The candidate therefore stopped answering its standby's pings, and was overtaken just before its listings came.
Whatever renews the timeout now counts.

**Cost.** If listings are slow for every node, an election costs one handover. If the invited node has a bad link too, a third gets its turn after 10 s.

**Test.** `a_leader_that_gets_promises_but_no_listings_lets_its_standby_try` in `crates/log/protocol/tests/scripts/bad_links.rs` failed before, and so did
`one_of_two_leaders_is_elected_though_listings_are_slow_beside_a_slow_disk`.
`leaders_do_not_keep_inviting_each_other_if_listings_are_slow_for_all_of_them` must go on passing.
