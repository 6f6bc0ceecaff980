# failed-save-is-called-damage

**Found by** the simulator, in seed 30 of the large healing world. [The gate's page](../the-gate.md) has the trace.

**Cause.** After a failed sync, only the page cache may have a replica's last save. A restart [copies it](failed-sync-is-forgotten.md), but on a full disk that must wait. If the cache drops the save meanwhile, reading it looks like damage. Those slots had never counted as durable.

**First fix.** The scrubber passes over that segment until the copy is made. `a_save_whose_sync_failed_is_not_taken_for_damage_while_it_waits_for_room` fails without that.

**Second fix.** A peer that asked for those slots could still raise the alarm. The journal keeps that save in memory for its copy, so it now answers from there.
Writing the test showed a third way: a checkpoint may cover the slots before there is room, and they are then never copied. A peer may still ask for them. If they are gone, that now ends the page, and is not reported.
An independent review found that a failed try at the copy dropped the covered part of the save from memory too soon.

**Tests.** `a_peer_is_given_a_save_whose_sync_failed_while_it_waits_for_room` and `slots_whose_sync_failed_are_not_taken_for_damage_once_a_checkpoint_has_made_their_copy_needless`.
