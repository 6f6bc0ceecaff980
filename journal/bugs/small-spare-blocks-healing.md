# small-spare-blocks-healing

**Found by** an independent test of healing.

**How it showed.** A spare acceptor's disk filled while it copied the votes, or its host got no large packets. The healer stayed with it for five minutes beside a sound spare, and a second acceptor's reboot stopped the cluster.

**Cause.** A spare gave up only if its disk was full at the start, or if a sync hung.

**Fix.** It falls silent once its copy has brought nothing new for one absence, whatever the reason. That takes the place of the test for a hung sync.

**Test.** `a_spare_that_answers_but_copies_nothing_makes_way_for_the_next`.

**Cost.** With healing on, a spare cannot be seated over a link on which one answer takes longer than an absence.
