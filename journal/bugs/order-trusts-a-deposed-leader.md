# order-trusts-a-deposed-leader

**How it showed.** The leader was cut from the other nodes, and the session TTL was changed without it. Five seconds later an operator who could reach only the old leader asked for the first TTL again.
The command exited 0, printed that TTL, and changed nothing, in five runs of five. Any order that changes nothing in the old leader's membership could end so.

**Cause.** A leader that hears from nobody goes on saying that it leads. A command that has a change to propose finds out, since the change is never chosen. One that found nothing to change asked nobody else.
This is what was left of [order-trusts-an-old-membership](order-trusts-an-old-membership.md).

**Fix.** A command says that there is nothing to change only if, in the same survey, a write quorum of voters is in that epoch and has promised exactly that leader's ballot.
Every election has a promise from one of those, so no other leader had been elected when the survey began. Otherwise the command asks again until its timeout, and then fails.

`gridlog status` and `health` still show what the nodes that they reach say.

**Test.** The fault suite's case of this name.

**Cost.** An order that changes nothing now fails while the leader lacks a write quorum, or the operator cannot reach one.

**An independent attack** cut off the leader's host, with the operator on it. `settings set` then failed, as it should. But the check was only in the function that makes a change, and
[`shard drain --keep` still succeeded falsely](drain-trusts-a-deposed-leader.md). The check is now in the survey that every command begins with.
