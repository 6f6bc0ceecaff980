# one-down-one-restarted

## How it showed

With one acceptor of three down, a second was restarted on its own intact disk, by SIGTERM or SIGKILL. Reads and writes were refused until the first came back, or an operator ran `gridlog vouch`.

## The cause

It was deliberate. No disk can show that it is not an old one, so no restarted acceptor was believed, and the one voter that was left was no quorum.

## The fix

The machine's memory can show it. A voter keeps a **resume record** there: its [name](replaced-host-wakes.md#the-fix), its epoch, and its last synced write. Every write to the vote log now ends
with its own ID, which is the incarnation and a number that rises. The next process on that machine takes the name and is a voter if all of these hold:

1. **The disk lacks nothing.** It is whole, and its last write is that incarnation's, and no earlier than the recorded one. A copy on which another process has run may be longer, but ends with another incarnation.
2. **Nobody else has the name.** The record's file is locked for as long as its process lives, and is emptied before it is used.
3. **The record cannot be an old one.** The file is on a file system in memory, and can be written by no other user. It names the boot, the inode and the time of its writing, and that must be the
   file's change time, which no program can set. So a copy counts for nothing, wherever it is put. Nor does a record after the wall clock has been stepped, as it is when a machine is restored from a snapshot. The record is stored before any reply that waited for that write leaves.
4. **The disk is in the record's epoch, and holds the log.** A voter may have acted on a change that never reached its disk.
5. **The last process did not stop for a failed disk.**

It has a fresh incarnation, and is enrolled in no ballot until a leader's `Enrol` or `Prepare` lists its name. Its first write comes before any vote that it acknowledges, so the next record covers whatever it found beyond the last one.
The code is in `acceptor/resuming.rs` of `crates/protocol` and in `crates/node/src/resume.rs`.

### Why it is safe

The fence's argument needs two things of a name: that one process has it at a time, and that this process has forgotten no vote or promise that it acknowledged under it. Conditions 2 and 3 give the first. Conditions 1 and 3 give
the second, since the log has one writer, and what a start reports is durable. So the two processes together behave as one that was paused, and that lost the messages whose writes it had not synced. The network may lose those anyway.

They differ from one process in two ways. The new one does not know which ballot listed the old one, and its promise does not tell it: a replaced process can promise a ballot that lists its successor. So it waits to be enrolled. And it may have forgotten
a promise that it had not synced. No election has counted that promise, and with its fresh incarnation it matches no report or source that was taken before.

A process that resumes after it has been replaced is an old process like any other. It is fenced by the same rules, and counts as a bad disk in the same way.

## What cannot be fixed

A reboot clears the memory, and then the cluster still waits. Call the acceptors A, B and C, and consider two histories.

1. Nothing is written. A dies, and B's machine reboots with its own disk.
2. An image of B's disk is taken. A and B choose a write that C misses, and it is acknowledged. A dies, and B's machine reboots with the image.

The leader, the proxy and the replica that saw the write may die with A. B and C then have the same disks and get the same messages in both histories. If they serve in the first, they serve in the second, and lose an acknowledged write with only one bad
disk. So a cluster cannot both survive an old disk and serve after that reboot, unless something else remembers: an operator, or a counter in hardware. `gridlog vouch` and `trust_disks` are the operator's word. The
script `with_one_acceptor_down_the_machine_of_a_second_can_reboot` is expected to fail, under the name `one-down-one-rebooted`.

The fix also does not reach a process that is killed before its first sync, or before its disk has a change of membership, or a container whose `/dev/shm` ends with it. Those wait as after a reboot.

## The tests

- The scripts in `crates/protocol/tests/scripts/resuming.rs`, the unit tests of the file, and the four planted bugs under "Restarts of a process alone". A script catches each.
- The model with second processes has three new faults and three new rules, and finds a broken promise without each rule. With all of them, ten cases are exhausted. In those the old process, its successor or a peer
  resumes, also beside an old disk, across a change of membership, and on 2 × 2. The largest has 3,198,565 states. The model has no unsynced writes, so conditions 3 to 5 rest on the argument and the other tests.
- In the simulator, half of the kills and a quarter of the power cuts leave the memory intact, whatever is then done to the disk. Old processes and their successors also restart while both live. 2,500 ordinary seeds passed, in which a voter resumed 3,198 times,
  and so did 1,500 seeds of `--replacements`, with 4,618.
- The fault suite's cases of this name and `restart-on-an-old-disk`. Its other cases remove the record before each start, so that they go on testing elections.

## The cost

Each write to the vote log has one more small record, and each sync costs one system call that writes 256 bytes to memory. The effect on speed was not measured. Each acceptor leaves a file in `/dev/shm` until the next reboot.

An independent review found two cases that were safe before, and are not now. In each, the processes see just what they would after an honest restart.

- A virtual machine is restored *with its memory* from a snapshot that was taken while the acceptor was stopped, and the acceptor starts before the clock is put right.
- A folder is moved to another machine and vouched for, while a third acceptor is down. The acceptor is then started on the old machine too, which has not rebooted, and reaches only that third one. That is the open bug
  [moved-folder-resumes-on-its-old-machine](moved-folder-resumes-on-its-old-machine.md).

A restart used to be a second defence against damage that the vote log fails to notice, since the acceptor then copied its column's votes again. That now happens only after a reboot.
