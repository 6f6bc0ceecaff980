# An edit that exchanged a node's two addresses was applied twice

**How it showed.** An independent review of `readdressed-cluster-cannot-start` found it by reading. If a node's new `address` was its old `http` and the other way round,
the first change of membership after the edit gave it the old ones again.

**Cause.** An edit lasted, and was applied, wherever either of the node's addresses had its old value.

**Fix.** An edit belongs to one of the two.

**Test.** `an_edit_that_exchanges_a_nodes_two_addresses_is_not_undone_once_it_is_logged`.

**Cost.** None.
