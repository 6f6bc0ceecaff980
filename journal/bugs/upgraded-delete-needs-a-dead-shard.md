# upgraded-delete-needs-a-dead-shard

**Found by** an independent test of upgrades.

**How it showed.** A volume without a trash was split under 0.2.0. After `upgrade finish` its home's shard died, and deletes at the other shard failed.

**Cause.** `assume_trashes` marks every guest volume as having a trash, and only a transaction with the home clears that.

**Fix.** A holder cannot tell whether format 4 left its flag wrong, so it must ask the home once. `upgrade finish` now does that for it, while every node is up.
It repeats the split of each spread volume, as a transaction with all its holders. That needs no new command, but a machine needed a way to add a step to `upgrade finish`, which is `Machine::after_upgrade`.
The planner could have done it, but nobody would know when it had. If the step fails, the command warns, and no delete is lost.

**Tests.** `a_repeated_split_spares_the_first_delete_its_transaction`, and the fault case of this name.

**Cost.** `upgrade finish` makes one read for each volume, and one transaction for each 128 holders of a spread one.
