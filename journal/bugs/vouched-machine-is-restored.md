# vouched-machine-is-restored

## How it showed

The fix of [one-down-one-restarted](one-down-one-restarted.md) made one history lose acknowledged writes, although the operator's word was true. 6d81b22 survived it. Call the acceptors A, B and C.

1. C is down, A serves with B, and A is stopped. Its machine is saved with its memory, or cloned exactly.
2. C returns while B is cut off. An operator vouches for A, and A and C choose a write.
3. The saved machine starts A. It finds its resume record, reaches only B, and those two elect a leader that lacks the write.

## The cause

Two things were promised of the stopped A: that it serves with B if it starts again on its machine, and that it serves with C if an operator says that its disk is not old. Each pair above sees just what it must serve on, so no protocol
can keep both promises. An operator's word needed [A's partners](moved-folder-resumes-on-its-old-machine.md#the-fix) only if the folder had moved. At home the new process had taken the record, and that was taken to mean that no other had it.

## The fix

The second promise now takes a stronger word.

- **Every word for a disk that has partners counts only in an election that they all promise.** It makes no difference where the folder is, or whether the word is a machine's, `gridlog vouch`, `--trust-disk` or `trust_disks`. The disk no longer names a home.
- **`gridlog vouch --only-copy` lifts that.** It says that no copy of the folder, and no saved image of the machine, will ever be started. The history above makes that word false. `gridlog node` has the same flag.
  It refuses `--original-deleted`, which at first was kept as another name for it. An independent review showed that this word can be true in the history above, if the flag was left in a service's arguments after an earlier move.
- **With `trust_disks` in its configuration a voter takes no partners,** and gives up any that it has. It then keeps no resume record, which it would never use, and its word counts with any peer as at 6d81b22.

When a word lacks only its partners, `gridlog vouch`, `status` and `health` name them and give the command.

### Why it is safe

1. A resume record exists only while the disk's list of partners is synced. So a saved machine that has a record has the same list as the disk that it was saved from.
2. Only a voter changes the list. So every later process on that disk or on a copy of it has the same list, until an election has admitted one or the epoch has ended.
3. So any two successors of a stopped voter that are believed have the same partners, whoever vouches for them. [The argument for two successors](moved-folder-resumes-on-its-old-machine.md#why-it-is-safe) needs no more: one good
   partner has promised both elections, and has shown the first one's name to the second.

Apart from `--only-copy`, the change only withdraws trust or withholds a record. It also removes the rule of [folder-is-moved-back-too-soon](folder-is-moved-back-too-soon.md), since no word depends on a home any more.

A snapshot of a *running* acceptor [was never safe](replaced-host-wakes.md#what-no-protocol-survives).

### What else was considered

| Idea | Why not |
| --- | --- |
| Keep no resume records | Every crash beside a dead acceptor is an outage again |
| B believes a record only within a time `T`, and a word without B counts only after `T` | No `T` is both long enough for a restart and short enough for an operator. A paused machine's clock may stand still, too |
| Look for more signs of a restore, in a peer's clock or the hypervisor's count | A clone needs no restore, and few kernels show that count to a program |

## The tests

- `a_word_holds_if_its_machine_is_then_restored_with_its_memory`, in `crates/log/protocol/tests/scripts/resuming.rs`, plays the history with each kind of word. It was expected to fail before. The scripts beside it show when a plain word is
  still enough, that `--only-copy` ends the wait, and that `trust_disks` needs no partners. The planted bugs are `operators-word-without-partners`, `trusted-copy-without-partners` and `trusted-disk-takes-partners`.
- The simulator's random faults now spare a machine that has been vouched for only if the word was `--only-copy`, and `a_machine_that_is_restored_with_its_memory_after_a_word_breaks_no_promise` plays the history on purpose.
- `crates/cli/tests/data/power_cuts.rs` follows the manual's steps on real processes. The fault suite's `damaged-last-sector-passes-for-torn` now vouches with `--only-copy`, since a plain word would not be taken there, and so would test nothing.
- The model finds the loss without the rule `WordAtHomeNeedsPartners`, and after a false `--only-copy`. With the rule, no promise is broken in any state of these cases. They are on 3 × 1 unless marked, and each fault may strike at any step.

| Faults | Elections | States |
| --- | --- | --- |
| A process resumes, is vouched for, and its machine is restored | 2, in any order and with pauses | 2,480,498 |
| | 4, one at a time, without reads | 4,860,629 |
| | 1, a change, and 1 | 772,995 |
| | A change, and 2 | 390,420 |
| | 2 in turn on 2 × 2, with votes in the first | 427,978 |
| The same, with a reboot before the word | 2 | 2,118,347 |
| | 4, one at a time, without reads | 8,042,085 |
| The same, with a disk that is trusted from the start | 2 | 1,126,974 |
| The same, and the third acceptor is vouched for | 2 in turn | 12,793,997 |
| The same, and the partner resumes and is vouched for | 2 in turn | 14,978,983 |
| A process resumes, is vouched for as the only copy, and is replaced | 2 | 7,596,681 |

    cargo run --release -p gridlog-model -- --large twin-home

## The cost

Suppose that an acceptor last served while another was down, and that one of those it served with is then gone for good. A plain word used to be enough for it, and now the operator must give `--only-copy`. A power cut can lead there, if some
machine stops a moment before the others. Such a word also ends when the acceptor learns of a change of membership, and must then be given again.

`trust_disks` has the same limit for a disk that took its partners before the setting was made, until that acceptor has been a voter again. Without that setting, a disk that is exhausted keeps its partners until it has room, even once all acceptors are up.

A node whose arguments still have `--original-deleted` does not start, and says why. The protocol has one new order, for `--only-copy`. The vote log's format is unchanged: the eight bytes that named the home are still there, and are not read.

## An independent attack

The scripts and the simulator's history above pass. By reading, `vouch`, `--trust-disk` and `trust_disks` all take their partners from one function, and a second word to the same process keeps them.
The attack found no way to be believed without the partners. It found that [a disk with no partners was believed after its machine had been replaced](vouch-believes-a-replaced-machine.md), with or without `--only-copy`.
