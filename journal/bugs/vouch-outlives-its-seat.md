# A vouched process is believed after it has been replaced

**How it showed.** An independent review of [the fence](replaced-host-wakes.md) found it. An operator vouched for a restarted acceptor, truthfully, while it was cut off. It was then
replaced, and its successor helped to choose a write. The old process and one peer then won an election that did not find that write.

**Cause.** An election stopped believing a *voter* once it knew of a later name for that seat. It believed a *vouched* process whatever it knew.

**Fix.** `gridlog vouch` now records the last name of its seat that the acceptor knows a winning ballot to have listed, and the ballots that it knows to have begun: its own promise, and those that
candidates' probes have shown it. Each candidate that counts the process as vouched adds its ballot, so an election that stops half way does not undo the word. A candidate counts the
process as merely restarted if any acceptor has a name for that seat above the recorded one, and has promised none of the recorded ones.

A successor is admitted by a ballot that has found the recorded name, so its own is higher. That takes an election quorum, so any later quorum has a good seat that stored its name. That seat cannot go on to promise
a ballot that had begun before, since it has changed since that ballot's probe. Nor can it promise one that takes the word, since its report prevents that.

The rule only withdraws trust. `trust_disks` is unchanged, since it is a word for all time.

**The first fix was not enough.** It compared only names, and a second review broke it. An election that fails may give the vouched process a name, before or after the word. The successor's election need not
hear of that, and may give a *lower* name. The old process was then believed again, and a read missed an acknowledged write.

**Nor was the second.** It recorded the ballot of the last vote in place of the name, and a third review broke that. A candidate that is paused in its probe may wake after the word, and name the successor
after a ballot *below* that vote. Its election fails, but the next one keeps the name. The old process was believed again, and two replicas disagreed.

**Test.** The scripts `a_vouched_process_is_not_believed_once_another_has_taken_its_seat`, `a_name_from_a_failed_election_does_not_hide_that_a_vouched_process_was_replaced` and
`a_name_from_a_paused_candidate_does_not_hide_that_a_vouched_process_was_replaced`, with the planted bugs
`vouch-covers-later-processes`, `vouch-covers-lower-names` and `vouch-covers-names-below-its-votes`. Three more scripts in `replaced.rs` show that a true word still ends an outage.

**Cost.** The operator must vouch a second time if the seat was named after the acceptor's last vote, another acceptor has a different promise, and no candidate has probed the two before the word. `Probe` and the report each have a new field.

## What the model checked

An independent review added the word to `crates/testing/model/src/replacement`. A process restarts, an operator vouches for it while it is alone in its seat, and a second process then starts on an empty or copied disk.
Each of these may happen at any step. An election may stop at any step, and a candidate may hear its reports at different times.

The checker finds the hole of each earlier rule: `VouchEndsWithSeat` is the first bug, `VouchCoversOnlyWinners` the first fix, and `VouchCoversNameNotVote` the second. `cargo test` runs all three, and one small case
of the present rule. With the present rule no promise is broken in any state of these cases, which are on 3 × 1 unless marked:

| Elections | Bound | States |
| --- | --- | --- |
| 2 | Any order and any overlap, with reads | 7,858,161 |
| 4 | One at a time, with the first three ballots in each of their six orders | 130,050,913 in six cases |
| 3 | Two ballots at a time, in the orders 1 2 3 and 2 1 3 | 5,288,574 and 1,390,629 |
| 4 | Two ballots at a time, in the order 2 1 3 4 | 36,195,423 |
| 3 | One at a time, orders 1 2 3 and 2 1 3, with a second word for the same process | 1,063,210 and 730,505 |
| 3 | The same orders, after a power cut, with a word for a peer too | 20,017,257 and 22,015,995 |
| 2 and 3 | 2 × 2 with a row replaced, one at a time, orders 1 2 and 2 1 3, no pauses | 373,451 and 2,170,489 |

Except in the first line, reads are left out, and the check is that no leader takes office with another value than a lower ballot chose. There the last election is one step and has the highest ballot, and only a candidate
that a higher ballot overtakes may pause in its probe. In every case at most one candidate is paused at a time, and probes have shown the vouched process either all the ballots that have begun or none.

It is a model of the rule and not of the code. It has one slot, and leaves out trimming, columns of more than three, and the limit of 32 ballots.
[Later cases](moved-folder-resumes-on-its-old-machine.md#the-tests) have a word across a change of membership, and beside a process that resumes.

    cargo run --release -p gridlog-model -- --large twin-word
