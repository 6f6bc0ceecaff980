# restarted-acceptor-copies-a-full-log-twice

This page also covers `interrupted-copy-doubles-the-log` and `crashed-acceptor-cannot-join-a-full-log`.

**Found by** an independent test of acceptors' disks. The fix for [reverted-leader-poisons-its-acceptor](reverted-leader-poisons-its-acceptor.md) caused all three.

**How they showed.** While a shard was down and the log was long, an acceptor ran out of room and never voted. If another then died, nothing could be trimmed, so that lasted for good.
It took a second restart after catching up, or a kill during `member replace`, or a crash just after 36 MiB of large writes.

**Causes.**

1. A restarted acceptor fetches again every vote above its disk's committed slot, and it stored each a second time, even if it was the same.
2. The ledger wrote a committed slot below its first unchecked vote, but remembered the uncapped one as written. A full log has no further slots, so it never wrote it again.

**Fix.** Catching up loads the acceptor's own vote of the same ballot, and stores the copy only if the two differ. The ledger remembers what it really wrote, and writes the committed slot when the check ends.
The disk ends with the same votes as before, so the rule that the model checks is unchanged.

**Tests.** `unchecked_votes_that_are_right_are_not_stored_again_and_need_no_room`, and `an_acceptor_that_has_caught_up_does_not_fetch_the_same_votes_after_its_next_restart`.

**Cost.** A read in place of each such write. A copy that was cut short is still fetched again.
