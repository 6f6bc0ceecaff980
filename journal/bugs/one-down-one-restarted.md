# one-down-one-restarted

## How it showed

With one acceptor of three down, a second was restarted on its own intact disk, by SIGTERM or SIGKILL. Reads and writes were refused until the first came back, or an operator ran `gridlog vouch`.

## The cause

It was deliberate. No disk can show that it is not an old one, so no restarted acceptor was believed, and the one voter that was left was no quorum.

## The fix

The machine's memory can show it. While another acceptor is down, a voter keeps a **resume record** there: its [name](replaced-host-wakes.md#the-fix), its ballot, its epoch, and its last synced write. Every write to the vote log now ends
with its own ID, which is the incarnation and a number that rises. The machine vouches for the disk of the next process if all of these hold:

1. **The disk lacks nothing.** It is whole, and its last write is that incarnation's, and no earlier than the recorded one. A copy on which another process has run may be longer, but ends with another incarnation.
2. **The last process has ended.** The record's file is locked for as long as its process lives, and that process replaces the record before it answers anybody.
3. **The record is no copy.** The file is on a file system in memory, and can be written by no other user. It names the boot, the inode and the time of its writing, and that must be the
   file's change time, which no program can set. So a copy counts for nothing, wherever it is put. Nor does a record after the wall clock has been stepped, as it is when a machine is restored from a snapshot. The record is stored before any reply that waited for that write leaves.
4. **The disk is in the record's epoch, and holds the log.** A voter may have acted on a change that never reached its disk.
5. **The last process did not stop for a failed disk.**

An election then believes that process, if the acceptors that the voter was serving with all take part. It admits the process, which catches up before it votes. Its first write comes before any vote that it
acknowledges, so the next record covers whatever it found beyond the last one. The code is in `acceptor/resuming.rs` of `crates/log/protocol` and in `crates/log/node/src/resume.rs`.

### Why it is safe

Conditions 1 and 3 show that the disk has every vote and promise that the last process acknowledged, since the log has one writer, and what a start reports is durable. Condition 2 shows that it acknowledges no more. That is what an operator
says with `gridlog vouch`, and the candidate treats it [in the same way](vouch-outlives-its-seat.md). So a process that starts after it has been replaced is an old process like any other.

In the first version of this fix, the next process simply took the voter's name and went on voting. That lost writes if the folder had been copied, or the machine restored with its memory.
[moved-folder-resumes-on-its-old-machine](moved-folder-resumes-on-its-old-machine.md) has the rules that ended this, and the rest of the argument.

## What cannot be fixed

A reboot clears the memory, and then the cluster still waits. Call the acceptors A, B and C, and consider two histories.

1. Nothing is written. A dies, and B's machine reboots with its own disk.
2. An image of B's disk is taken. A and B choose a write that C misses, and it is acknowledged. A dies, and B's machine reboots with the image.

The leader, the proxy and the replica that saw the write may die with A. B and C then have the same disks and get the same messages in both histories. If they serve in the first, they serve in the second, and lose an acknowledged write with only one bad
disk. So a cluster cannot both survive an old disk and serve after that reboot, unless something else remembers: an operator, or a counter in hardware. `gridlog vouch` and `trust_disks` are the operator's word. The
script `with_one_acceptor_down_the_machine_of_a_second_can_reboot` is expected to fail, under the name `one-down-one-rebooted`.

The fix also does not reach a process that is killed before its disk has a change of membership, or a container whose `/dev/shm` ends with it. Those wait as after a reboot.
So does a process that was stopped [before the other acceptor was known to be down](moved-folder-resumes-on-its-old-machine.md#two-stop-one-returns).

## The tests

- The scripts in `crates/log/protocol/tests/scripts/resuming.rs`, the unit tests of the file, and the planted bugs under "Restarts of a process alone".
- [The model](moved-folder-resumes-on-its-old-machine.md#the-tests), in which the old process, its successor or a peer resumes, also beside an old disk, across a change of membership, and on 2 × 2. It has no unsynced writes, so
  conditions 3 to 5 rest on the argument and the other tests.
- In the simulator, half of the kills and a quarter of the power cuts leave the memory intact, whatever is then done to the disk. Old processes and their successors also restart while both live.
- The fault suite's cases of this name and `restart-on-an-old-disk`. Its other cases remove the record before each start, so that they go on testing elections.

## The cost

Each write to the vote log has one more small record. While an acceptor is down, each sync of the others costs one system call that writes a small record to memory. The effect on speed was not measured. Each acceptor leaves a file in `/dev/shm` until the next reboot.

An operator's word for a disk [must sometimes be stronger than before](vouched-machine-is-restored.md#the-cost).
