# The judge rejected legal histories of leases

**How it showed.** `gridlog history check` rejected seven legal operations. Two files were leased, a rename with both tokens answered `lease_lost`, and the first lease was then released.
A chaos run that met such a history failed, though the cluster had done nothing wrong.

**Cause.** The judge cannot see log time, so it ends a lease when an answer needs that. It kept only the first set of ended leases that explained the answer. A rename with two tokens
has two such sets, and neither contains the other.

A search for more of this kind found a second false alarm. Every token that no answer showed was given the same number. So two leases from writes in doubt ended together, and shared one earliest end.

**Fix.** `World::after` keeps every minimal set of ended leases. Each command has its own number for an identifier or token that nobody saw.

**Tests.** `a_rename_that_has_lost_a_lease_may_have_lost_either_but_not_neither` and `two_leases_whose_tokens_nobody_saw_end_one_by_one` in `crates/testing/check/tests/judge.rs`.
Each also shows that the nearest illegal histories are still rejected: both leases outlive the rename, a lease ends before its time, or an ended lease comes back.

**Cost.** The judge no longer stops at the first set that fits. A listing shows at most eight leases in the generated histories, so it tries at most 256 sets.
