# demo-looks-between-two-leaders

**How it showed.** On a starved core the demo's test once failed with "no leader is active". It has not been seen on a quiet machine.

**Cause.** The demo waits until the cluster serves, and then asks the nodes once which of them leads. On a slow machine leaders change, so that one survey may find none.

**Fix.** It asks again, for up to 30 s. The operator's commands already did so.

**Test.** `a_change_of_leader_is_waited_out` in `crates/cli/src/commands/demo.rs`, which fails if only one survey is taken.

**Cost.** A demo whose cluster has lost all its leaders fails 30 s later.
