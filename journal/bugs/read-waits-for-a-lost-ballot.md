# A read waits for ever for a ballot that never won

## How it showed

It was in the first version of [the fence against replaced acceptors](replaced-host-wakes.md), and never in a release. In seed 1427 of the simulator, a batcher never finished another read, although both acceptors were voters.

## The cause

A read quorum must be of one ballot, so a batcher asked again those acceptors that had answered below the highest ballot. But a seat's ballot can also fall. One acceptor answered in a ballot that never won, lost its disk,
and was admitted in a lower one. It was never asked again, and the other never reached its ballot. A replica's listings had the same fault.

## The fix

An acceptor is asked again unless it has answered in every ballot that any answer names. Asking again cannot be unsafe, since each answer is still given after the read began.

## The tests

The scripts `a_read_asks_again_an_acceptor_whose_earlier_process_answered_in_a_later_ballot` and `a_replica_asks_again_an_acceptor_whose_earlier_process_answered_in_a_later_ballot` both failed before the fix.

## The cost

None but a repeated question while an election is under way.
