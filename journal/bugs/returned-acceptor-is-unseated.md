# returned-acceptor-is-unseated

**Found by** an independent test of healing.

**How it showed.** An acceptor returned during the last roll call of its absence. `health --may-stop` allowed the next host to stop, and only then did
the healer unseat the first.

**Cause.** The healer judged by a call that was a period old.

**Fix.** An acceptor that answers a probe as a voter, or is enrolled, is no longer absent. A repair that would unseat it is dropped, unless its entry
has been proposed.

**Test.** `an_acceptor_that_votes_again_during_the_last_roll_call_keeps_its_seat`.
