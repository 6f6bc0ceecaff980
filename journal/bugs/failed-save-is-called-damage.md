# failed-save-is-called-damage

**Found by** the simulator, in seed 30 of the large healing world. [The gate's page](../the-gate.md) has the trace.

**Cause.** After a failed sync, only the page cache may have a replica's last save. A restart [copies it](failed-sync-is-forgotten.md), but on a full disk that must wait. If the cache drops the save meanwhile, reading it looks like damage. Those slots had never counted as durable.

**Fix, in part.** The scrubber passes over that segment until the copy is made. `a_save_whose_sync_failed_is_not_taken_for_damage_while_it_waits_for_room` fails without that.

**Open.** A peer that asks for those slots can still raise the alarm.
