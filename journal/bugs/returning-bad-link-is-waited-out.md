# returning-bad-link-is-waited-out

**How it showed.** An independent review made the host of the active proxy leader drop large packets, ten times in a row. The leader turned to the other proxy leader after 1.0, 1.3 and 3.2 s. From the fourth fault on it took no new ballot
in 13 s, and nothing was read or written meanwhile. It was never in a release.

**Cause.** The leader [waits longer with each ballot in which a value was slow to cross a link](one-large-batch-stops-the-log.md), and forgot one such ballot in 30 s. It counted those too after which the log had gone on at once.

**Fix.** The leader forgets them all once the log has moved for 2 s with no pause of 0.4 s. It does not if it has waited out a slow value that then arrived, since that shows that the links are thin, and not broken.

**Test.** The script `a_bad_link_that_keeps_coming_back_is_left_as_quickly_as_the_first_time`. The unit test in `leader/holes.rs` shows that the waits still last where they have helped.

**Cost.** None that is known. Faults that follow each other within 2 s still lengthen the wait, and so does one that ends while the leader is waiting for it.
