# `health` counts a voter that takes no part

**How it showed.** By reading. Since [the fence](replaced-host-wakes.md), a voter that the leader has not reached since the last election is in none of its quorums. `gridlog health` still counted it, and so passed
while one more failure would have stopped the cluster.

**Cause.** The check looked only at the acceptor's standing.

**Fix.** A voter counts only if it has promised the leader's ballot, which it does when it is enrolled.

**Test.** `a_voter_counts_only_once_the_leader_has_reached_it`, in `crates/log/client/tests/health.rs`.

**Cost.** None.
