# A damaged vote log with no room recycled its last sound head

**How it showed.** An independent review found it by reading, and a trial on the simulated disk confirmed it. The heads of the newest segment and of an older one were damaged, and the disk had no room and no spare segment.
The start reported a vote from the older segment, a promise and a trimmed slot. The log then recycled the segment between the two, whose votes were all trimmed. The next start reported none of the three,
and so the vote's file would have been deleted once the log was whole. That loses a write if the other acceptors have lost their copies of that vote too.

**Cause.** A segment may be recycled because a later head sums it up and lists the others. The log took the newest segment's head for granted. A start that finds that head damaged writes a new one, but only if there is room.

**Fix.** The log never recycles the last segment whose head it could read. In a sound log that is the newest segment, as before.

**Test.** `a_damaged_log_with_no_room_keeps_its_last_sound_head` in `crates/log/storage/tests/vote_log/faults.rs`, which fails without the fix.

**Cost.** Such an acceptor used to get room from that segment. If it has no other trimmed one, it now cannot write, and so cannot catch up, until space is freed on its disk. No format changes.

**An independent attack** used another history: the reserve had become the newest segment, whose head was then damaged, and the process had been killed before it recycled the one before. Two starts reported the same promise, membership
and trim point. By reading, the only other code that removes a segment's file runs once the log is whole, which takes a new head. Nothing more was found.
