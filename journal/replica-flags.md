# What the log records about a replica

## The problem

An outvoted replica may hold the only right copy of its shard. The healer, moves, splits and trimming must all leave that copy usable, but each learned of
the divergence only from the replica's own reports. Once it was down and the leader nodes had restarted, nobody knew. Independent tests showed
[a removal](bugs/restarted-healer-removes-an-outvoted.md), [a move](bugs/restarted-leader-forgets-a-dispute.md) and [a trim](bugs/outvoted-replica-is-trimmed-past.md).
The healer forgot in the same way that [a new replica had yet to be started](bugs/restarted-healer-removes-a-new-machine.md).

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| Treat every silent replica as if it had diverged | The healer exists for silent replicas, and one that is down would stop every move |
| The majority keeps a file that names the dissenter | It needs a new message, a rule for ending it on each replica, and a way to the planner. The remedy for a wrong majority moves those folders aside |
| **A flag in the membership** | Chosen. Every role and command has the membership, and it is on the acceptors' disks |

## The design

The leader fills in the flags of each change itself, so no command can drop one, whatever its release. They exist from format 5. Like the aliases of hosts, they are encoded
among the former names, so that clients of release 0.2 still read the membership.

**`Diverged`.** A replica reports a new verdict at once. The leader gives up any change that it has yet to propose, and makes one that only logs the flag. The flag ends in
the ways in which the manual already ends a divergence, so there is no new command: the replica is removed, or it is sound again and has saved the present epoch.
A report from before the divergence cannot end the flag, since it names an earlier slot.

Trimming waits for such a replica even when the acceptors' disks are full. Giving way then would keep writes going. But if the replica was right, the writes that it lacks
would survive only in a wrong state.

**`Unstarted`.** The change that adds a replica sets it, and the first change after the replica's first report clears it. If none has come within one absence, the leader makes one.

## What it does not cover

- Before `upgrade finish`, only the leader nodes' memory holds a divergence.
- A replica that goes down before any leader node has heard its verdict is not known to differ until it returns.
- The planner reads the flag when it plans. A transfer of a range that it has begun by then goes on.
