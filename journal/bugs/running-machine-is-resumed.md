# running-machine-is-resumed

**Who found it.** It was a [stated limit](replaced-host-wakes.md). An independent test showed it with QEMU.

**How it showed.** One acceptor's virtual machine was put back to a snapshot that had been taken while it ran, and the host that had voted with it since was cut off.
An acknowledged file gave `not_found`, and the replicas diverged.

**Cause.** A reverted process looks paused, so it stayed a voter. The proof that no protocol can help assumes that the remaining peers missed everything that the machine did after its snapshot. In a real revert they have not.

**Fix.** From format 5, a server sends a *pulse* behind its urgent messages to another server, at most every 10 ms. The pulse has its incarnation, a count for that peer, and an echo of the peer's highest pulse.
A process that is echoed a count above its own has gone back in time. It drops that round's effects, clears its resume record, [sets its votes aside](reverted-leader-poisons-its-acceptor.md) and starts again. Every server does this, since a reverted leader could give out a slot twice in one ballot.

- **The count rises only when the peer echoes it.** We first meant to count ticks, and to compare the echo with the last count that was sent to that peer. But a node goes on sending while it is cut off, so it would have overtaken every echo.
- **The echo comes first on each connection,** in the same write as the handshake, whose layout stays as it is. A caller now holds its messages until the callee has answered, as it already did with TLS.
  Without that, a reverted leader would have sent its messages before it had read the echo.
- **The resume record must go.** It was reverted too, and the next process would be believed on it. The model loses a write without that.
- **A peer gets pulses only once it has shown that it is in format 5.** At first every server got them, and a node of 0.2.0 that had missed the upgrade could then no longer read that it must exit.
  For the same reason, a peer whose handshake shows an earlier release loses its opening.
- A clock is no use here: a step of it can strike all acceptors at once.

**Tests.** The model's case `twin-reverted-3x1q2`, which fails without `EchoEndsRevertedProcess` or `RevertClearsRecord`. It assumes that the first peer knows better, and does not model the counts.
The unit tests of `protocol/src/pulses.rs` cover those, and a test of the transport covers the order on a new connection. The fault case `reverted-acceptor-stays-a-voter` plays the peer of a real acceptor. The simulator [reverts whole machines](../simulating-reverts.md).

**Cost.** About 35 bytes behind some messages, and no further packets. Without TLS, a new link takes one more round trip before its first message.

## What remains

No protocol can close the first case below. Acceptor C is cut off, and then A's machine gets a snapshot. Compare two runs.

1. A is paused. B dies, and C returns as A wakes.
2. A and B acknowledge a write. B dies with every other node that saw it, and C returns as A is reverted.

A and C have the same memory, disks and messages in both. They must serve in the first, which has only a pause and one death. So they serve in the second, without the write. Only the hypervisor can tell the two apart.

A reverted process is not found out, and can lose writes, for as long as it deals only with:

- Servers that completed fewer than two round trips with it between the snapshot and the revert, or that have been reverted since, or [have forgotten it](witness-forgets-a-revert.md). `only_a_peer_that_has_heard_from_a_process_since_its_snapshot_can_tell_it_of_the_revert` shows that.
  It is [a limit of the fault model](../limits-of-the-fault-model.md), and `a_revert_that_no_survivor_saw_loses_no_write` shows the loss.
- Servers that have since heard from [eight other processes](revert-past-a-restart-is-not-noticed.md) of that node.
- Connections that carried nothing between the snapshot and the revert, and so survive it. The next pulse or new connection ends that.

A [second value](reverted-leader-poisons-its-acceptor.md) of a reverted leader can still reach a replica in these cases:

- The replica has started since the revert, and fetches from the machine's acceptor before that has found out.
- The machine is rebooted before it finds out, its column then has fewer than `R - Q + 1` voters, and no acceptor with the true value can be reached. See [power-cut-keeps-a-second-value](power-cut-keeps-a-second-value.md).
- No slot that was given out after the snapshot had been committed by the revert, so that its proposals are not late.

Nothing is detected before `gridlog upgrade finish`.
