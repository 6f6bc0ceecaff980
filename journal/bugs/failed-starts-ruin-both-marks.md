# failed-starts-ruin-both-marks

**How it showed.** In an independent review, one of 7,700 simulated histories of the vote log ended with a sound disk taken for a damaged one. The disk was full, and three
syncs had failed in turn, two of them during starts. No vote was lost unnoticed, but the acceptor had to rejoin, and on a disk with no room at all it could not start.

**Cause.** A segment has two marks, and a start writes the newer again, since a failed sync may have left it only in the cache. On a full disk, a start that found one mark
ruined wrote an equal mark in its place. If that sync failed, the next start saw two equal marks, and could take the only durable one for the newer. Writing over it could ruin that one too.

**Fix.** A start that finds only one mark leaves it alone, and writes no other until there is a later commit to mark (`Segment::reopen`).

**Test.** Storage `starts_that_fail_on_a_full_disk_never_write_over_the_only_sound_mark`, with the planted bug `only-mark-gets-a-twin`.

**Cost.** None.
