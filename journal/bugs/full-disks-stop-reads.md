# full-disks-stop-reads

**How it showed.** Two acceptors' disks filled while values of 60 KB were written through six proxy leaders. Ten seconds later,
with no load, no read was answered.

**Cause.** Values that only the third acceptor had taken had to be proposed again, and its watermark named them. A full acceptor
gave such values 3 MiB in all, though it had about 64 MiB left, and the proxies had more than 3 MiB in voting.

**Fix.** A full acceptor takes recovered values for as long as it has room. The limit of 3 MiB applies only once the vote log
reports that it is exhausted. Each new vote for a value is still charged, since each is written. The leader waits only briefly for
a slot that full disks have refused.

**Test.** The script `a_full_disk_finishes_more_than_its_reserve_would_hold`, and the fault suite's case of this name. The script
that checks the limit of 3 MiB now reports the disk as exhausted, and is named
`an_exhausted_disk_keeps_part_of_its_reserve_however_much_is_left_to_finish`.

**Cost.** None. If another program takes the whole disk while more than 3 MiB are in voting, reads still wait for room.
