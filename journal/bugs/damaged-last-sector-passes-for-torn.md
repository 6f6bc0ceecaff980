# damaged-last-sector-passes-for-torn

**How it showed.** The power failed, and the last 4 KiB in use of a vote log were garbled. The acceptor noticed nothing. After a truthful
`vouch`, or with the same damage on every acceptor, up to 11 acknowledged files were gone for good, and `health` said that all was well.

**Cause.** The only proof that a commit had been synced was a *seal* right behind it, mostly in the same sector. With that sector gone, the
log looked as if its last write had been torn. Commits also lay end to end, so each sync wrote again the page that held the votes before
it, and one power cut could ruin synced votes on all acceptors at once. The simulated disk never harmed the rest of a page.

**Fix.** There are two parts, and either alone still loses votes.

- Each commit ends with a closing frame and is padded to a whole page. No page that holds a synced record is written again, so a power
  cut can ruin only what was never acknowledged.
- After each sync, and before the acknowledgement, the end of the log is written to one of two *marks*. They have pages of their own at the
  start of the segment, and take turns. The next sync makes the mark durable, or else a pause in writing or a clean stop does. A bad frame
  before the higher mark is damage. A closing frame also proves all that came before its own commit.

Only one mark is ever in doubt, so a power cut leaves the other, and a segment with no sound mark is damaged. The head lies between the
marks and the commits, so one stretch of damage cannot take a mark and a commit unseen.

One case cannot be decided by a single node (Alagappan et al., *Protocol-Aware Recovery for Consensus-Based Storage*): the last mark is lost,
*and* the commit that it covers is damaged by a second fault. That disk is an old disk, by one commit. The protocol tolerates it unless
somebody vouches for it. A vote [now waits for its mark](damaged-last-commit-passes-for-torn.md), so a power cut no longer loses that mark.

**Test.** Storage's `a_ruined_last_page_is_damage_and_not_a_torn_write`, and 3,000 random histories each in
`no_stretch_of_ruined_pages_is_ever_read_as_not_having_voted` and
`failed_syncs_and_power_cuts_that_ruin_pages_lose_nothing_and_leave_the_log_whole`. The simulator's power cuts now ruin dirty pages, and its
damage ruins whole ones. The planted bugs `votes-ignore-their-marks` and `commits-share-a-page` each take one part out.

**Cost.** A commit takes at least 4 KiB of the log, and its sync writes one more page, for the mark. So a log that cannot be trimmed fills its
disk sooner when commits are small: an idle one grew by 80 KB/s, where it had grown by 1.4 KB/s. The 4 MiB reserve holds about a thousand commits. A leader goes on ticking while its acceptors are full, so they now use up their
last room in minutes, where it took hours. Segments are sized by what is untrimmed,
padding included. Vote segments have format 3.
