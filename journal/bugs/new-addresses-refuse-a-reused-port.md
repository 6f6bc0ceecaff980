# new-addresses-refuse-a-reused-port

**Found by** an independent test of the operator's tools.

**How it showed.** A first member had been moved to the address of a removed one. With that address under `[addresses]`, `cluster.toml` was refused.

**Cause.** The file is checked against its first membership, which still has the removed node.

**Fix.** The file cannot show who has been removed, so it is accepted with a warning. `Config::membership` leaves the entries out if they do not fit the first membership, as a running node does with any membership that they do not fit.
A node or `up` that has a later membership applies them to that one, and refuses a clash there. Two entries that give first members one address are still refused.

**Test.** The case of this name, and `a_listed_address_may_be_that_of_a_first_member_but_not_of_another_listed_one`.

**Cost.** If the membership has never changed, a mistyped entry that clashes gives a warning and `[addresses]` has no effect. It used to be an error.
