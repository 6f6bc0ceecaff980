# audit-hides-repeated-orders

**Found by** an independent test of tenants and keys.

**How it showed.** Of twelve changes to a trash's term, `gridlog audit` showed four to six, and could end on the wrong one.

**Cause.** The command took equal records of different nodes within a minute for one event. That is true only of a change of membership, a
backup and a restore.

**Fix.** It merges only those three. It also warns when a node may have older records than it has sent.

**Test.** `an_order_that_two_batchers_took_is_shown_twice_and_a_backup_once`.
