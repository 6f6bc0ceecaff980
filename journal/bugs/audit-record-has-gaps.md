# audit-record-has-gaps

**Found by** an independent test of tenants and keys.

**How it showed.** After 250 new volumes had been given a quota and a trash, the delete of a volume left no record.

**Cause.** One budget of 500 records an hour covered every administrative write. A second gap was beside it: a node dropped a record that
equalled the one before within 5 s, though a volume may be deleted, made and deleted again.

**Fix.** A machine says by `Labels::destroys` which of its audited commands may destroy data. Those are always recorded. No write is dropped
as a repeat. The budget could not simply go, since changes of quotas are part of the ordinary load.

**Test.** `each_delete_of_a_volume_is_recorded_however_many_other_orders_came_before`.

**Cost.** An administrator who deletes volumes without end now grows `audit.jsonl` without end. A write that reaches two batchers is recorded by both.
