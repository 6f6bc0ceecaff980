# full-disk-can-keep-a-node-out (open)

It is what remains of [full-disk-blocks-a-start](full-disk-blocks-a-start.md). In both of its parts the node goes on once there is room, and nothing is lost.

**A damaged log with no reserve.** To catch up, an acceptor must make a promise durable. Its newest segment's head is damaged, so it cannot append there. It has no spare file and no free block, so it could only write over a segment.
Each of those has untrimmed votes or [the last sound head](full-log-recycles-its-last-head.md). Until an election has admitted it, which takes that promise, it cannot tell a column whose other disks have those votes from one
whose other disks are damaged too. In the second, writing over them destroys the last copy. So no safe fix exists, and a larger reserve would only put off the case.

`a_log_whose_newest_head_is_damaged_takes_a_promise_with_no_room_and_no_reserve` shows it, and is expected to fail.

**An upgrade on a full disk that copies on write.** A folder must be closed to the last release before it holds anything of the new format, or that release would take the new records for damage. That mark is a write, and on such a disk every write needs room.
This part is not impossible to fix: the node could go on without writing until the mark fits. That has not been built, since every writer of the folder would have to wait for it. It has no test.
