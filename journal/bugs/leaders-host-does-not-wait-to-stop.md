# leaders-host-does-not-wait-to-stop

**Found by** an independent test of the planned stop of acceptors.

**How it showed.** One leader node's machine went silent, and the other's service was restarted within 0.1 s. The cluster then waited for the dead machine or `vouch`. A restart 1 s later did no harm.

**Cause.** `gridlog host` stops all its nodes at once. The leader steps down, so the acceptor has no leader to wait for, and leaves.

**Fix.** A leader node that is told to stop resigns only once another leader node has answered a mark that it sent afterwards. That takes one round trip, and it invites that node.
If none answers, it goes on leading, or campaigns, until each voter of its last enrolment has answered and no change is undecided. That is what a stopping acceptor waits for.
It also leaves if it finds no quorum, and at the driver's limit of 2 s. No rule of voting has changed.

We first meant to have `host` stop its acceptors before its other nodes. That would have missed a node with both roles, and nodes that have a systemd unit each.

**Tests.** The fault case of this name, and four scripts in `scripts/stopping.rs`. They stop either leader node's machine at each 25 ms after the other's death, and at each 5 ms of a change.

**Cost.** A handover begins one round trip later.
