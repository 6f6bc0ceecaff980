# moved-node-cannot-start

**How it showed.** A node was down, and `member move` gave it a new address. Started there with its own folder, it exited every time with "cannot listen on" the old address.

**The cause.** A node with a cached membership asked nobody before it listened, and could hear of a later membership only by listening.

**The fix.** A node that cannot listen asks the servers of its membership and its `seeds` (`node/src/seeds.rs`). If one has a later membership of the same log, in which this name
has the same ID and another address, the node caches that and listens there. Otherwise it fails as before. It believes only nodes that it would also believe once it runs.

**The test.** `a_node_that_was_moved_while_it_was_down_starts_at_its_new_address_with_its_own_folder` in `cli/tests/node/seeds.rs`.

**The cost.** A node whose port is taken can need a second longer to say so.
