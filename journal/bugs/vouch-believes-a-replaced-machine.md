# An operator's word is believed for a machine that has been replaced

## How it showed

An independent review found it by reading. The host of acceptor A died, and was replaced with empty folders as the manual says. The new host and B acknowledged a write that C missed, and both went down. The first machine then booted
on its own disks. `gridlog status` said "if no disk was restored, `gridlog vouch` says so". None was, so the operator vouched. A and C elected a leader, and the write was gone for good.

[Needing the last partners](vouched-machine-is-restored.md) did not help, since A had died while all three were up, and so had none.

## The cause

The word that was asked for, "this disk was not rolled back", was taken for a stronger one: "this disk lacks nothing that its seat has voted for". C had the successor's name in its roster, and a candidate
[acts on such a name](vouch-outlives-its-seat.md). But the word exempted everything from before it, in three ways, each of which loses the write:

| The word covered | So the write was lost if |
| --- | --- |
| The promises that probes had shown to A | A leader had probed before the word. A waiting leader probes all the time |
| A's own promise | A had been admitted again, and B had failed before A had copied its votes |
| The name that the membership lists | The membership had changed since the replacement |

`gridlog node --trust-disk` asked for the same weak word, and checked no names at all.

The model found a fourth way. A change that was proposed before a replacement lists the old process, which then holds the seat in the next epoch. The *successor's* disk lacks what it votes for there, yet has the higher name.

## The fix

- An acceptor records the name under which it has caught up, in the same write that makes it a voter.
- A plain word covers that name and no other, and exempts only the ballots that have taken the word. So the disk is believed exactly where the voter that last had it would be, had it merely been paused.
- A word for a name of an earlier epoch counts only if the membership lists that very name.
- `--trust-disk` is a plain word.
- `gridlog vouch --never-replaced` covers what the word used to. `status` asks for it only once a word has been dropped, and says when it would be false. `--only-copy` does not imply it, since `status` advises that flag for another reason.

**Why it is safe.** A successor is admitted by a ballot that won after the one which admitted this disk, so it has a higher name. That ballot's quorum meets every later one in a good seat, which has stored the name.
The exception is a successor that was itself believed on a word: if a folder is copied, and each copy is vouched for with a different peer, the two elections share no seat. `trust_disks` still checks nothing, since it must never wait for an operator.

### What else was considered

| Idea | Why not |
| --- | --- |
| Peers store the latest name under which each seat has been a *voter*, and only such names end a word | C must promise for the successor to be admitted, but need never hear that it has caught up. `a_peer_that_never_saw_the_successor_vote_still_ends_the_word` plays that |
| Infer the name from the disk's votes, as before | A voter that has cast no vote since it caught up, or whose votes are trimmed, would be refused. And a copied vote does not show that the copy was finished |
| Peers store which process each name was given to, and a disk stores its processes | It would spare the second flag in most cases. But rosters are part of the hashed membership, and a copied disk has the same list |

## The tests

- The scripts in `crates/log/protocol/tests/scripts/vouching.rs`, and `a_word_does_not_count_for_a_process_that_was_named_while_a_change_was_chosen`. The planted bugs are `vouch-covers-a-successor`, `vouch-covers-an-unlisted-run` and `voter-name-not-recorded`.
- The fault case of this name, on real processes.
- The simulator plays the history in `a_word_for_a_machine_that_has_been_replaced_breaks_no_promise`. Its random replacements now also vouch for the old machine.
- The model had let an operator vouch only for a process that was alone in its seat, which is why it missed this. Its fault `PlainVouch` has no such condition. It finds a lost write without each of `PlainWordIgnoresProbes`,
  `PlainWordIgnoresPromise`, `PlainWordIgnoresChange` and `ChangeListsVouchedName`.

      cargo run --release -p gridlog-model -- --large twin-back

With the fix as first written, 600 seeds of `--replacements` passed, with 1,543 words for old machines. No promise was broken in any state of these cases, which are on 3 × 1 unless marked:

| Case | States |
| --- | --- |
| Two elections in any order, with pauses and reads | 7,376,798 |
| Three in the orders 1 2 3 and 2 1 3 | 874,005 and 603,850 |
| Four in the orders 1 2 3 4 and 2 1 3 4 | 22,909,103 and 4,868,699 |
| A change, with a word for the old disk, or for the successor's | 3,125,648 and 1,355,056 |
| A replaced row of 2 × 2 | 697,621 |

`twin-back-peer`, in which a peer is vouched for too, was stopped after four minutes with three elections. It now has two, and has not been run so.

## The cost

A true plain word is no longer enough if the acceptor was given a name and stopped before it had caught up, or [restarted during a change](restart-during-a-change-waits.md), or has not been a voter since an upgrade from a build without the record.
The operator must then add `--never-replaced`. The script `an_operator_can_vouch_for_a_disk_that_missed_the_election_that_named_its_last_process` now does.

The vote log has one new kind of record and one new kind of head, so earlier logs load as they are. Catching up takes no further sync.

## Independent review

A review of the fix found three faults. Each has a script that failed before it was corrected.

| Fault | Correction | Script |
| --- | --- | --- |
| An heir recorded its name for the next epoch before that epoch's membership. A power cut between the two left a disk in the old epoch, with a name above every name there. If the machine had been replaced while the change was chosen, a plain word for it counted, and the ended epoch elected a leader without the later writes | The name is recorded last. The planted bug is `heir-named-before-its-epoch` | `a_word_does_not_count_for_a_replaced_machine_that_lost_power_as_it_took_a_new_seat`, which tears the write after each record |
| While an epoch was disputed, `status` went on advising a plain word after that word had been dropped | It names `--never-replaced` there too | `status_says_which_word_overcomes_a_false_claim_once_a_plain_one_has_not_counted` |
| For a folder without the record, `status` said that another process had taken the seat, which was false. It also asked where "that process" had run. A replaced machine that has been admitted again ran the *last* process on its own folder, so that question could invite the stronger word | It allows for an earlier release, and asks about any other folder or machine | `folders_without_a_voters_name_count_once_they_are_said_never_to_have_been_replaced` |

These suspicions came to nothing, by reading:

- **A power cut between the name and `Whole`.** The copied votes come before both, and recovery keeps only a prefix of a torn write. A disk that was lost stays lost.
- **Recycled segments.** Every head is written by `Head::entry` and read by `Head::from_entry`, so each carries the name.
- **A peer that answers with an empty disk hides the advice.** If all answer and there is still no quorum, `Q` disks of a column are lost, and no word could help.
- **`trust_disks`.** It checks nothing, as before. `--trust-disk` still sets the machine's own word aside, so a process that had resumed and not yet caught up may now need `--never-replaced`, which `status` then advises.

With the corrections, 600 new seeds of `--replacements` and the model's quick cases passed. So did the first four of the large `twin-back` cases; the rest were not waited for.
Scripts caught each of the six planted bugs that the fix had aimed anew.
