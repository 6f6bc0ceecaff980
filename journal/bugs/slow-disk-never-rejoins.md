# slow-disk-never-rejoins

**How it showed.** An acceptor whose syncs took 400 ms never voted again after a restart. The leader held over 200 elections for it in a minute.

**Cause.** It asked for a new ballot every 100 ms, even while its promise to the last one was being synced. Each promise so arrived after its ballot had been replaced.

**Fix.** An acceptor does not ask while its answer to a `Prepare` waits for the disk, nor for one patience afterwards. The leader already admits an acceptor whose promise comes during the term.

The same mistake could keep an acceptor out on a thin link. It gave up if a page of vote headers took over 500 ms, and its repeated requests made each page slower. A request is now repeated only once
no answer can be on the link, and the limit doubles with each failure, up to 4 s.

**Why it is safe.** Only the timing of requests has changed. Who is admitted, and what it must copy, has not.

**Test.** The scripts `an_acceptor_with_a_slow_disk_rejoins_in_one_election`, `an_acceptor_whose_disk_hangs_after_a_restart_causes_one_election` and
`an_acceptor_rejoins_over_a_link_on_which_a_page_of_votes_outlasts_the_timeouts`. The fault suite's case of this name, which now also runs with syncs of 2.5 s. In one such run the acceptor voted 29 s after it was told to stop, after one election.

**Cost.** If the leader's admission is lost, the acceptor asks again up to 100 ms later than before.
