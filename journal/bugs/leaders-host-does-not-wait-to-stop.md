# leaders-host-does-not-wait-to-stop

**Found by** an independent test of the planned stop of acceptors.

**How it showed.** One leader node's machine went silent, and the other's service was restarted within 0.1 s. The cluster then waited for the dead machine or `vouch`. A restart 1 s later did no harm.

**Cause.** `gridlog host` stops all its nodes at once. The leader steps down, so the acceptor has no leader to wait for, and leaves.

**Open.** `host` could stop its acceptors first. Two of 17 restarts of the leader's machine during a change also stalled, perhaps for this reason. The fault case of this name shows it.
