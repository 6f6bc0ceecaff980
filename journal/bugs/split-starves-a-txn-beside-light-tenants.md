# split-starves-a-txn-beside-light-tenants

**Found by** an independent test of the fix of [other-tenants-starve-a-txn](other-tenants-starve-a-txn.md).

**How it showed.** Beside 200 light volumes, and while its own volume was being split, a `txn` of 10 ms took up to 9 s or ended as `unknown`.

**Cause.** The limiter of growth repaid each account an equal share of the budget, although the light ones owed almost nothing. One transfer then shut its volume for seconds.

**Fix.** From format 5, what an account does not owe repays the others, as long as budget is left over. The first version lacked that condition, and an existing test caught it: of three heavy accounts, the one that always asked last was refused, so it owed little, and it got a third of what each other did.

**Test.** `what_light_accounts_leave_unused_repays_a_heavy_one`.
