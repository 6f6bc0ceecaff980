# restarted-healer-removes-an-outvoted

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** healing.md, "No replica is removed while any of its shard has diverged".
- **Trigger:** the outvoted replica is down, and the leader nodes restart one at a time. The healer rebuilds it from the wrong majority and removes it. `ls` shows the wrong name, and `health` says "All is well".
- **Control:** no restarts. It stays, and `health` says that the replicas differ. (Even then the healer copies the shard to a spare, though healing.md says "only while ... none has diverged": `Plan::rebuild` asks only replicas that answer.)
- **Cause:** `RollCall::has_diverged` is only in a leader's memory, and the majority keeps no record of the dissent. The same root as restarted-leader-forgets-a-dispute.
- **Seen:** 2 of 2, and the control passed.
