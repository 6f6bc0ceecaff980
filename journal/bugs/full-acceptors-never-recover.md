# full-acceptors-never-recover

**How it showed.** Two replicas of three were down until the acceptors' disks filled, and stayed down. When they came back, no
leader was elected, nothing was trimmed, and every write failed. Only larger disks helped. This took about half a day, and about
15 minutes once each commit was padded to a page.

**Cause.** A full acceptor still voted for ticks, of which an idle leader sends 20 a second. They used up the last 64 MiB and the
reserve. Promises and trims then waited for room, which only a trim could make.

**Fix.** A full acceptor refuses ticks (`acceptor/space.rs`). While the proxies report that no column has room, the leader does
not tick (`leader/full_log.rs`). It sends what ticks carried directly: `Progress` to the acceptors, and `Committed` to the
replicas. It fills a read's watermark with a no-op that has no clock.

Elections take room too, so three causes of repeated ones are closed. A leader with nothing in flight on a full log still answers
its standbys. Acceptors take its `Progress` as a sign of life, so a standby that is cut off from it stays out. And a leader whose
recovered values do not fit keeps offering them in the same ballot.

An acceptor that casts no votes no longer records the committed slot, and one that asks to rejoin still says that its disk is
full. A full vote log leaves its newest segment once that is wholly trimmed, so that the segment is recycled.

Who may vote and what makes a quorum are unchanged. Refusing a vote is always safe, and `Progress` says only what ticks said.

**Test.** The scripts in `full_disks.rs`, above all `full_disks_take_no_ticks_and_cause_no_elections`,
`a_standby_that_is_cut_off_from_the_leader_of_a_full_log_leaves_it_in_office` and
`a_value_that_fits_on_no_disk_causes_no_endless_elections`. Storage `a_full_log_recycles_its_newest_segment_once_that_is_trimmed`.
The fault suite's case of this name, unchanged.

**Cost.** Log time stands still while the log is full. No lease or session ends, and replicas take no new state hash, so `gridlog
verify` may be unable to compare them until there is room. A tick that is under way as the disks fill costs one election. No
format or message changes.
