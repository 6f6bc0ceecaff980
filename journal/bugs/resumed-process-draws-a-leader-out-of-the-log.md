# Resumed old processes drew a leader node out of the log

**How it showed.** Seed 159 of the simulator's `--healing` storms, before any change of membership. On five rows, two acceptors were replaced before the log's first slot, and their old processes
resumed in no log. A third acceptor had not heard of the log either. A leader node took those three for an election quorum, and left the log. That is as safe as a restart, but costs a failover.

**Cause.** The inquiry distrusts a voter whose seat has a later name at a peer. It did not do so for a resumed process.

**Fix.** A resumed process in no log is distrusted in the same way. The test `a_healer_that_suspects_falsely_in_a_storm_breaks_no_promise` failed without that.
