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

**Where it stops.** After eight restarts the echo is gone, as it is once the peers have restarted themselves. That is [running-machine-is-resumed](running-machine-is-resumed.md).
An acceptor that loses its seat could also treat its recent votes as unchecked, which would narrow that case. It changes voting, and has not been tried.
