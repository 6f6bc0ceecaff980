# no-alert-names-vouch

**How it showed.** With one zone cut off and a second acceptor's machine rebooted, the alerts said to start acceptors and to wait. The cure, `gridlog vouch`, was only in the detail of a warning.

**Cause.** An alert carries a trouble's kind and remedy, and not its detail. No kind stood for this state.

**Fix.** The critical trouble `disk_in_doubt` comes before `no_quorum`. It holds if `Grid::is_election_quorum` fails, but would pass if the restarted disks were trusted.

**Tests.** `a_reboot_while_a_zone_is_down_is_named_first_with_the_command_that_ends_the_wait` in `crates/log/client/tests/health/causes.rs`, and on real processes
`vouching_lets_a_column_go_on_without_its_third_acceptor`.

**Cost.** An acceptor that resumes by itself shows the trouble until its election ends, as it shows `no_quorum`. The alert waits 30 s.
