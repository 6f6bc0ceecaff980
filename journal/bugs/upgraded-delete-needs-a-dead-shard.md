# upgraded-delete-needs-a-dead-shard

**Found by** an independent test of upgrades.

**How it showed.** A volume without a trash was split under 0.2.0. After `upgrade finish` its home's shard died, and deletes at the other shard failed.

**Cause.** `assume_trashes` marks every guest volume as having a trash, and only a transaction with the home clears that.

**Open.** The fault case of this name shows it.
