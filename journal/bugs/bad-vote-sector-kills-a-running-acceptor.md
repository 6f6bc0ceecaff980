# A replica that caught up killed an acceptor with a bad sector

**How it showed.** An independent review of [unreadable-vote-sector](unreadable-vote-sector.md) made a segment unreadable while its acceptor was running,
and restarted a replica. The replica asked for the slots that it had missed, and the acceptor's node exited, with all its roles. It stayed down until
somebody started it, though a start was all that it needed. A garbled vote did the same.

**Cause.** Only a start could deal with damage. A vote that could not be read back later was a fatal error.

**Fix.** `gridlog node` then replaces its process with a new run of the same command, without `--trust-disk`. To the protocol that is a crash and a
restart, so no new state had to be shown safe. The start reads all the votes. If the damage is still there the acceptor is `lost`, and catches up. A node
that is already stopping just exits. A program that calls `gridlog_node::run` gets `NodeError::MustRestart`. A failed write or sync stays fatal.

An independent review found two flaws in that. A SIGTERM that came while the node was closing its files was forgotten, and the node ran on. It now looks for one
just before it starts again. And the start failed if an upgrade had replaced the program's file. It then uses the program that is running.

Leaving the vote out of the answer would not do. The acceptor would go on listing it, and an election that needs it could wait for ever.

**Test.** The command's `an_acceptor_that_is_asked_for_a_damaged_vote_stays_up_and_stops_voting`, and the two tests beside it.

**Cost.** The node's other roles restart too, and a replica among them loads its checkpoint again.
