# each-change-looks-up-every-name (fixed)

**How it showed.** It was found by reading. Each node looked up every member's host name at each change of membership, on up to 64 threads. For 1,000 nodes that is a million lookups.

**Fix.** A node looks up only the addresses that are new. Any other is still looked up again when it is dialled.

**Test.** `a_change_of_membership_looks_up_only_the_new_members`.
