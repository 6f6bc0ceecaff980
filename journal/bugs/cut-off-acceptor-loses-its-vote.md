# An acceptor that never restarted loses its vote

## How it showed

One acceptor of three was cut off while the membership changed twice. A second one died, and the cut healed. Reads and writes were still refused 30 s later, and `gridlog status` said that the
first acceptor had restarted, which it never had.

## The cause

A change of membership named the incarnations that might enter the new epoch as voters. It named only those that had answered the last election or the change's own probe. Any other gave up its vote.

## The fix

A change now carries the whole [roster](replaced-host-wakes.md#the-fix) of its ballot, and each ballot passes on the names that it did not give itself. So a voter stays listed through any number of elections and
changes that it misses, until another incarnation is named for its seat.

That is safe because a name from an earlier epoch belongs to a process that began before the change, and cannot have forgotten a vote of the new epoch. It would not be safe to name whoever answers the
change's probe, as was done before. A replaced process may answer, and would enter the epoch as a voter without its successor's votes.

## The tests

The script `an_acceptor_that_is_cut_off_through_two_changes_keeps_its_vote` shows the bug, and `an_old_process_that_answers_the_probe_of_a_change_does_not_enter_the_epoch_as_a_voter` the unsafe fix. The planted bug
`change-lists-only-promisers` takes the fix out, and the first script then fails. On real processes, the read and the write now succeed once the cut has healed.

## The cost

A membership has a roster, so the log's format is version 3. Backups of version 2 still restore.
