# A vouched process is believed after it has been replaced

**How it showed.** An independent review of [the fence](replaced-host-wakes.md) found it. An operator vouched for a restarted acceptor, truthfully, while it was cut off. It was then
replaced, and its successor helped to choose a write. The old process and one peer then won an election that did not find that write.

**Cause.** An election stopped believing a *voter* once it knew of a later name for that seat. It believed a *vouched* process whatever it knew.

**Fix.** `gridlog vouch` now records the last ballot that the acceptor knows to have won, and the ballots that it knows to have begun: its own promise, and those that
candidates' probes have shown it. Each `Prepare` that counts the process as vouched adds its ballot, so an election that stops half way does not undo the word. A candidate counts the
process as merely restarted if any acceptor has a name for that seat above the ballot that won, and has promised none of the recorded ones.

A successor is named after the word, by a ballot that outranks all that had won. It is admitted only by an election quorum, so any later quorum has a good seat that stored its name. That seat cannot go on to promise
a ballot that had begun before, since it has changed since that ballot's probe. Nor can it promise one that takes the word, since its report prevents that.

The rule only withdraws trust. `trust_disks` is unchanged, since it is a word for all time.

**The first fix was not enough.** It compared only names, and a second review broke it. An election that fails may give the vouched process a name, before or after the word. The successor's election need not
hear of that, and may give a *lower* name. The old process was then believed again, and a read missed an acknowledged write.

**Test.** The scripts `a_vouched_process_is_not_believed_once_another_has_taken_its_seat` and `a_name_from_a_failed_election_does_not_hide_that_a_vouched_process_was_replaced`, with the planted bugs
`vouch-covers-later-processes` and `vouch-covers-lower-names`. Three more scripts in `replaced.rs` show that a true word still ends an outage.

**Cost.** The operator must vouch a second time if the seat was named after the acceptor's last vote, another acceptor has a different promise, and no candidate has probed the two before the word. `Probe`, `Prepare` and the
report each have a new field.
