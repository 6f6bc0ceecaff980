# moved-folder-resumes-on-its-old-machine

## How it showed

An independent review of the first fix of [one-down-one-restarted](one-down-one-restarted.md) found two ways in which that fix lost writes. Neither was in a release. Call the acceptors A, B and C.

- **A moved folder.** C is cut off, and A is stopped. An operator copies A's folder to another machine and vouches for it, and A and B choose a write. A is then started on its old machine too, which has not
  rebooted, and reaches only C. Those two elect a leader that lacks the write.
- **A restored machine.** A virtual machine's snapshot is taken, with its memory, while A is stopped. A is started, and chooses a write with B. The snapshot is then restored, and A starts before
  the clock is put right. It and C lose the write in the same way.

## The cause

Before that fix, a stopped voter had no successor that was believed unasked. The fix assumed that it had at most one: the next process on its machine, which silently took over its name. But a folder can be copied
and a machine's memory can be restored. So there can be two successors, and each could make a quorum with a different peer.

## The fix

All the successors of a voter must go through the same peers, and must leave a trace there.

1. **Partners.** The leader tells the voters which of them it hears from. While some acceptor is missing from that list, and the rest include a write quorum, a voter records the list on its disk as its *partners*, or only its own column's part if that has the write quorum. While none is
   missing, it has no partners. It keeps a resume record only while it has partners, and not while a change to them is unsynced.
2. **The record is a word for the disk,** as `gridlog vouch` gives one. The next process is no voter. An election must give it a new name and admit it, and it copies its column's votes before it casts any. As with
   [any word](vouch-outlives-its-seat.md), a candidate that learns of a later process in the seat does not believe it.
3. **That word counts only in an election that every partner promises,** and only in its own epoch. A candidate that needs the word tells the process its ballot before it asks anybody to promise, so the process and its
   successors can tell their own new name from another's, wherever that election stops.
4. **The same holds for an operator's word,** unless it says that the disk is the only copy. At first this rule was only for a folder that had been copied or moved, and [that was not enough](vouched-machine-is-restored.md).

No rule reads a clock. The code is in `acceptor/resuming.rs` and `leader/election.rs` of `crates/log/protocol`.

### Why it is safe

Take a voter that has stopped, and an election `m` that believes a successor `x` of it. The process `x` lacks nothing that the voter acknowledged, so to `m` it is that voter after a pause. [The fence](replaced-host-wakes.md#why-it-is-safe) covers
that, provided that `m` learns of any other process `y` that an election `c` below it has admitted to the seat. There are two cases.

- `c` believed no successor of this voter. Then it is an ordinary replacement, and `m` finds its roster as it would for a frozen process.
- `c` believed `y` as a successor too. The two have the same partners: if there is a record at all, every copy of the stopped disk has the same synced list. So all the partners promised both `c` and `m`. They include `Q` seats of one column,
  and fewer than `Q` of those are bad, counting the seat of `x` and `y`. A good one stored the new name of `y` when it promised `c`. It promised `m` only if it had promised nothing since its report, so that report showed the name, and `m` did not believe `x`.

If the voter had no partners, there is no record, and only an operator can have a successor believed, as before the first fix. If one successor has entered the next epoch, the other's word ends as soon as it does so too. Until then its election finds the change.

The list of partners is only a guess at who is up. A wrong one can keep a process waiting, and cannot make it unsafe. A process that is not yet admitted passes its word on to the next, which has the same disk and partners.

So a machine that was restored while its acceptor was stopped is an old disk like any other.

## What cannot be fixed

The limit is about which peer a successor may pair with. The proof assumes nothing of the protocol but that a node acts on its disk, its memory, its clocks and its messages.

### two-stop-one-returns

A is stopped while all three are up. Suppose that a protocol lets A restart and serve with B alone if C has died since, and with C alone if B has. Take a snapshot of A's machine while A is stopped. Cut off C, and start A: it must
serve with B, and they choose a write. Restore the snapshot, cut off B, and let A reach C. Those two see just what they would if B had died, so they serve, and the write is lost with one bad disk.

So the peer must be chosen before A stops, and one that has failed unnoticed may be the one chosen. Choosing one while all are up would cover half of these cases, and would restrict every word of an operator, so it is not done.
The cluster waits as it does after a reboot. The script `one_of_two_acceptors_that_stopped_together_can_go_on_with_the_third` is expected to fail.

Comparing clocks with a peer would not replace the partners. It cannot tell a long stop from a restore after which the hypervisor has advanced the clocks. A counter of restores is offered by only some hypervisors and kernels.

A snapshot of a *running* acceptor [was never safe](replaced-host-wakes.md#what-no-protocol-survives).

## What a second review found

- `--trust-disk` for a moved folder did not need the partners, so a true word could still lose writes. It now does. Only `--only-copy`, which has replaced `--original-deleted`, lifts that, and its word is false if the old machine starts again.
- A word was lost if a partner promised and the process missed that `Prepare`. Up to 7 runs in 60 of random kills and cuts then stayed down. Hence the candidate's extra step.
- An exhausted disk recorded no partners, and partners in other columns were needed for no reason.
- [restart-during-a-change-waits](restart-during-a-change-waits.md), which is open.

## The tests

- The scripts in `crates/log/protocol/tests/scripts/resuming.rs`. `a_word_for_a_moved_folder_holds_if_its_old_machine_starts_the_acceptor_again` and `a_machine_that_is_restored_with_its_memory_is_not_believed_a_second_time` are the two cases above. The planted bugs
  under "Restarts of a process alone" each take out one rule.
- `crates/cli/tests/data/power_cuts.rs` gives that word for a moved folder on real processes.
- The simulator clones stopped machines with their memory, and rolls them back with it.
- The model has the faults `Move` and `Restore`, and an operator's or a machine's word may now cross a change of membership. It finds a broken promise without each of five new rules. With all the rules,
  no promise is broken in any state of these cases, which are on 3 × 1 unless marked. A fault may strike at any step, and "in turn" means that a ballot begins only once the last has won.

| Faults | Elections | States |
| --- | --- | --- |
| A folder is moved and vouched for, and its old machine starts again | 2, in any order and with pauses | 3,974,848 |
| | 4, one at a time, without reads | 11,712,304 |
| | 1, a change, and 2, in turn | 17,158,798 |
| | A change, and 2 | 841,350 |
| | 2 in turn on 2 × 2, with votes in the first | 561,877 |
| The same, and the partner resumes | 2 | 11,045,706 |
| The same, and the third acceptor is vouched for | 2 in turn | 15,399,092 |
| A process resumes, and its machine is restored | 3 in turn | 17,860,198 |
| | 2, a change, and 1, in turn | 10,623,692 |
| | 2 in turn on 2 × 2 beside a replaced process, with votes in the first | 1,514,105 |
| It resumes twice with different partners, and is restored | 2 | 1,890,866 |
| It resumes, is vouched for, and is replaced | 2 | 7,596,681 |
| | 1, a change, and 1 | 4,148,434 |
| It restarts, is vouched for, and is replaced | 1, a change, and 1 | 2,943,940 |
| | A change, and 2 | 1,106,158 |

The numbers of states are from before the fix of [vouched-machine-is-restored](vouched-machine-is-restored.md). Eight of these cases were run again after it, and some numbers have changed.

The last fault with three elections and a change was stopped after 80 s, with nothing found. The model has one slot and no unsynced writes, and chooses a change in one step. In it a candidate always waits
until its words are known, which the code does only if it needs them. That wait is for progress: an earlier form of the model had none, and kept every promise in the same cases.

## The cost

- A restart is survived beside a dead acceptor only if the voters had noticed its death. By default that takes up to 0.4 s, or one round trip and one sync if its connection was reset, and an election first if the leader died too. It does not happen while no leader is up.
- Every restarted acceptor needs an election, and copies its column's votes. So it needs a link to its peers. An election that needs a word has one more round trip.
- [An operator's word needs the partners too](vouched-machine-is-restored.md#the-cost).
- Each voter answers each `Enrol`, 20 times a second by default. The vote log has a new record, which is written when an acceptor goes or returns. `Enrol` and the report have new fields, and `Believe` and its answer are new.
