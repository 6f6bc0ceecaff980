# failed-sync-is-forgotten-by-acceptors

**How it showed.** The acceptors' disks were thin volumes of one pool, which was full for a moment. A sync of each vote log failed, and
each acceptor exited, as it should. They were restarted, and the cluster went on. After a clean reboot all three were `lost`, and the
cluster was down for good, though no disk had lost anything whose sync had succeeded.

**Cause.** After a failed `fdatasync`, Linux keeps the pages in its cache, marks them clean, and reports the error once. The next process
read those pages, synced the file with success, and took them for durable. It then wrote further votes behind what was a hole on the
disk. The simulated disk kept the writes of a failed sync pending, so no test could see this.

**Fix.** A start trusts only what a *mark* or a later commit proves to have been synced (see
[damaged-last-sector-passes-for-torn](damaged-last-sector-passes-for-torn.md)). If anything lies beyond that, the segment ends there for
good: the next segment's head records the offset. The unbroken records beyond it are written, from the bytes that were just verified,
into that next segment. It is synced, named, and its folder synced, before the acceptor says anything. A crash on the way leaves the old
segment as the newest, and unchanged. Writing the records again in place would not do, since they may have been acknowledged, and a power
cut may ruin a page that is being written.

**Test.** Storage's `a_vote_whose_sync_failed_is_durable_once_a_restart_has_reported_it`, and 3,000 random histories in
`failed_syncs_and_power_cuts_that_ruin_pages_lose_nothing_and_leave_the_log_whole`. The simulated disk now forgets a failed sync as Linux
does, and the simulator restarts processes after one without a power cut. The planted bug `votes-trust-the-cache` takes the fix out.

**Cost.** A start after a power cut, or after a kill in the middle of a commit, begins a new segment. If the disk is full *and* the
reserve is in use, that start waits for room and says so, where it used to go on in the old segment. Vote segments have format 3, and
folders of earlier releases are refused: move their data through a backup.
