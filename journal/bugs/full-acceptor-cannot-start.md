# full-acceptor-cannot-start

**How it showed.** In the simulator, an acceptor with a sound but full disk did not start again: "the disk has no room for the vote log". Only a running
acceptor can be told to trim. So after a power cut, a cluster whose acceptors were living on their reserves stayed down until somebody freed space.

**Cause.** [failed-sync-is-forgotten-by-acceptors](failed-sync-is-forgotten-by-acceptors.md) made a start copy the records beyond the mark to a new
segment. After a power cut there usually are some, and a new segment needs a spare file. If there was still the reserve, the start took it, and gave up
all the room that was left in the old segment.

**Fix.** On a full disk the copy goes to the unused pages of the same segment, beyond everything that can be seen there. It is one commit, which begins
with a frame that names the offset from which it takes over. It counts only if it is unbroken up to its closing frame, since a part of it could put an
earlier vote after a later one. It then voids all between that offset and itself. The originals are never written over, so a crash on the way leaves
them as they were. A mark covers the copy only after its sync, so a copy whose sync failed is copied again.

A start still waits for room if the copy fits neither in a spare nor in what is left of the segment. That cannot be avoided: only a write can make
those records durable, and it must not touch their pages. Such an acceptor has less room than its last commit took, so it could hardly vote if it ran.
The simulator allows that wait, and met it in 1 of 4,000 seeds.

**Test.** Storage's `a_start_with_no_room_for_a_new_segment_goes_on_in_the_old_one_and_loses_nothing`, with 500 histories of failed syncs and power
cuts (12,000 passed once), and `no_ruined_page_in_or_around_a_copy_is_read_as_not_having_voted`. The planted bug is `votes-copied-only-to-a-new-segment`.

**Cost.** One more kind of frame in vote segments. Each such start uses at least two pages of the segment.
