# revert-past-a-restart-is-not-noticed

**Found by** an independent test of the core, with real snapshots of a virtual machine.

**How it showed.** A machine with the leader, a proxy and an acceptor got a snapshot. Its nodes were restarted, as for an upgrade, and the machine was then reverted. All its peers had run throughout, but no node found out.
The reverted leader gave out chosen slots again, its acceptor stored those values, and a replica that caught up from that acceptor diverged. Acknowledged files were `not_found` there, in three runs of three.

**Cause.** `Pulses` kept only the pulse of a peer's latest process. After the restart, nobody echoed the process that the snapshot brought back. The rosters did take the acceptor's seat away, as
[the first page](running-machine-is-resumed.md) expected, but it then rejoined with its wrong votes: only a process that starts treats its votes as unchecked.

**Fix.** A server remembers the highest pulse of each peer's last eight processes, and opens every connection with an echo of each. These are ordinary pulses, which release 0.4.0 reads too, so no format changes.
The reverted process then ends before it reads anything else, and sets its votes aside as after any revert.

**Test.** `a_reverted_process_finds_out_although_its_node_has_restarted_since`, and the simulator's `simulate_revert_past_a_restart`. The planted bug `earlier-process-gets-no-echo` takes the fix out.

**Cost.** Up to seven more pulses at the start of a connection.

## Without an echo

After eight restarts [the echo is gone](witness-forgets-a-revert.md). So an acceptor that loses its seat now also treats its latest votes as unchecked, and compares them with the voters' before it votes again.

Which votes those are took a second look. The acceptor's own committed slot will not do, since news from the true log can raise it past the second values before the seat is lost. Nor will all its votes, which may be gigabytes.
It keeps the committed slot of the last proposal that it had as a voter, since a reverted leader commits none of its second values.

This is as safe as a restart, which does the same to the votes above the disk's committed slot. The model has no such mark: any process that rejoins there, demoted or restarted, may replace or retract its vote.
The simulator's oracle had let only a later process take a vote back, and so failed many seeds. It now also lets one that has lost its seat, until it has one again. It still demands that a voter holds all that it has helped to choose.

**Test.** `a_reverted_acceptor_that_finds_its_seat_taken_checks_its_latest_votes`, and the planted bug `unseated-acceptor-keeps-its-votes`.

**Cost.** An acceptor that loses its seat fetches again the slots that were in flight.

**Where it stops.** Until it loses its seat, the acceptor is a voter with wrong values. And if news of the true log has raised the committed slot on its disk, a restart before it has caught up forgets which votes were unchecked.
