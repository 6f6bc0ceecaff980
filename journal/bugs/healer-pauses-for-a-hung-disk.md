# healer-pauses-for-a-hung-disk

**How it showed.** In seed 18 of `--healing --stops`, a third of the writes took over half a second, while `health` spoke only of trimming. A shard needed three copies. One of its replicas had a hung disk, and another was stopped and had got a successor.

**Cause.** The healer tried to remove the stopped replica. A removal pauses the log until enough of the others have saved its last slot, so the leader first checks that enough keep up with trimming.
The hung replica passed, since it was itself what held trimming back. So each attempt stopped all writes and failed, for 0.4, 0.4, 0.8 and then 1.6 s, and the attempts would never have ended.

**Fix.** When the healer checks a repair, a replica that has saved nothing for as long as an absence counts as no copy. The repair is then reported as an obstacle, and made once that replica saves again. An operator's change is checked as before.

**Test.** `a_removal_that_needs_the_copy_of_a_hung_disk_does_not_pause_the_log`. The planted bug `healer-counts-on-a-hung-disk` takes the fix out. The simulator's test is unchanged.

**What remains.** A disk that hung less than an absence ago can still cost one attempt.
