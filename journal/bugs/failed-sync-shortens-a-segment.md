# failed-sync-shortens-a-segment

This page also covers `reboot-after-failed-syncs`.

**Who found it.** An independent test of what gridlog assumes of file systems.

**How it showed.** The acceptors' syncs failed for ten seconds on XFS, and the machines were rebooted. In 6 of 14 trials two or three acceptors
then called their logs damaged, and the cluster stopped for good, although every vote was intact.

**Cause.** XFS stores a file's larger size only when the write that extended the file has succeeded. After a failed sync, `fstat` still gives the
larger size, and later syncs succeed without storing it. The next process took such a spare's size for durable, and put it in a segment's head.
After the reboot the file ended at its last commit, and recovery took any file that was shorter than its head said for damaged.
The simulated disk stored a file's size at every successful sync, so no test could see this.

**Fix.** It has three parts.

- A segment's last page is written with its head, and shares that sync. So the size is durable before the segment has a name. We first meant to write every
  spare again at a start, but that costs a sync at each start, and misses a segment of 0.2.0 that is recycled later.
- Recovery treats the missing end of a short file as it treats blank pages: it is damage if a mark covers it. A short file also needs both marks to be sound.
  This is safe only because [a vote is now acknowledged after its mark or mirror](damaged-last-commit-passes-for-torn.md).
- Release 0.2.0 recorded its false verdict in the head of a new segment. A start now checks that verdict again (`votes/false_alarm.rs`). It makes the log whole only if the segment before is
  short and reaches both of its marks, the log was whole until then, the newer head sums that segment up exactly, and every untrimmed vote from before and since can be read.
  The acceptor then counts as restarted, and an election must admit it as after any reboot.

The replica's journal and checkpoints write every byte that they later rely on, so they do not have this mistake. The reserve's size is measured at each start, and a reboot that shortens it has it filled again.

**Tests.** `MemFs` now forgets sizes, in the storage tests and in the simulator. `tests/vote_log/sizes.rs` tests each part. The fault case of this name uses real XFS,
and its variant `OLD=1` has release 0.2.0 stop the cluster and this release bring it back.

**Cost.** One more page is written for each segment. No stored format changes.

**What remains.**

- Release 0.2.0 acknowledged a commit before its mark. If such a log lost its last mark in a power cut, and a second fault cut its file off inside or just before that commit, the log passes for sound.
  That release has the same gap if the commit is zeroed, and no program can see either. The disk is then an old one, which the protocol tolerates unless somebody vouches for it.
- The verdict of 0.2.0 stays if that release has since recycled the short segment, which it does if the segment has no untrimmed vote, or has begun a further segment. The evidence is then gone.
