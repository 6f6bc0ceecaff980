# drain-ignores-a-spares-memory

**Found by** an independent test of the operator's tools.

**How it showed.** `member drain` put a replica on a spare that was too small for its shard, removed the good replica and exited 0. Creates then gave `no_space`.

**Cause.** `plan_handover` lacks the healer's test of a spare's memory, which is in `Plan::blank_for`.

**Open.** No fix has been tried. The next step is to use that test, also in `member replace` and `member add`.

**Test.** The fault case of this name is expected to fail.
