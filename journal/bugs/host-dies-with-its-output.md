# host-dies-with-its-output

**How it showed.** `gridlog host` panicked when it reported a node's death to a full disk, and SIGHUP killed it. Either way all its nodes died. systemd would also have stopped them all after one was killed for its memory.

**Cause.** The supervisor was more fragile than its nodes. It also ended if a log could not be opened or a process could not be started, and restarted nothing while its output was blocked.

**Fix.** A thread writes its output, ignores failures, and drops lines once 1,024 are waiting. A start that fails is tried again each second, and a node whose log cannot be opened logs to the host's output.
Hosts, nodes and gateways ignore SIGHUP. `gridlog up` outlasts failed output and failed restarts too, but still ends with its terminal. The unit has `OOMPolicy=continue`.

**Options.** Stopping on SIGHUP with a status that systemd restarts would turn each rotation of logs into an outage.

**Test.** `cli/tests/commands/hosts.rs`. The unit's setting is read, and has not been run under systemd.

**Cost.** A host that was started by hand outlives its terminal.

## Other commands

Tried as a new user would, with output on `/dev/full` or piped to `head`:

- `shard add`, `shard rebalance`, `restore`, `certs` and `watch` aborted at their first line of progress, since `eprintln!` panics. All commands now use the macro that ignores failure.
- `init --tls | head` wrote the configuration, and stopped before it made any certificate. It now prints last.
- A gateway exited because it could not print its address.

The test is `output_that_fails_leaves_no_command_half_done_and_stops_no_gateway`.
