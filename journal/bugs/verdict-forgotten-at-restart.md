# verdict-forgotten-at-restart

**How it showed.** A replica that its two peers had outvoted served its wrong state again after a restart. With its peers down it went on for good, and
acknowledged a second `create` of one file.

**Cause.** The verdict was only in memory, and a new process began as sound.

**Fix.** The verdict is the name of an empty file beside the checkpoint: `sound`, `disputed-SLOT-PEER` or `outvoted-SLOT`. A change renames the file, so it
needs no room and cannot be torn. It is synced at once, and not behind a checkpoint. A new process reads it before it loads, and wipes keep it.

A lasting verdict needed three more rules.

- A dispute used to end at any change of membership if the opponent's hashes were not in memory, as after a restart. It now ends only if a majority agrees, or if
  the opponent was a member and no longer is. Nothing is judged under a membership from before the opponent joined.
- The majority can be wrong, when one replica was rebuilt from a wrong one. So a replica with a verdict against it takes no state transfer and is never wiped, and
  the advice is to move its folder aside.
- A restart used to be the way out of a dispute. See [dispute-cannot-be-ended](dispute-cannot-be-ended.md).

**Tests.** In the replica's `divergence.rs`: `a_verdict_outlasts_a_power_cut_though_no_peer_is_left_to_repeat_it`, `a_verdict_is_recorded_on_a_full_disk`,
`a_remembered_dispute_is_ended_by_the_opponents_removal_and_by_no_other_change`, `a_dispute_is_not_judged_under_a_membership_from_before_the_opponent_joined` and
`the_files_of_an_outvoted_replica_are_never_replaced`. The planted bugs are `verdict-not-written` and `diverged-replica-takes-a-transfer`.

**Cost.** One empty file in each replica's folder. An outvoted replica stays out of service until an operator acts.
