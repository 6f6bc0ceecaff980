# node-outlives-the-servers-it-knows

**How it showed.** Two of three first nodes were replaced, and their successors were put in `seeds`. The third started with an old copy of its folder, or
empty while the others were paused. It never rejoined, also after a restart, and `health` took its word that no acceptor could vote.

**The cause.** A node believes only the servers of its own membership. It asked its seeds once, only if its folder was empty, and kept the first membership
if nobody answered within 300 ms. `health` and `status` stopped at the first membership that any live node confirmed.

**The fix.** A node that has `seeds` asks its acceptors for their membership 2 s after it starts (`node/src/seeds.rs`). Unless a write quorum of them is in its own epoch,
it asks the seeds, and repeats both every 2 s. It takes only a later membership of the same cluster and log that has its name under the same ID, and treats that as a server's message.

Any node's key can answer at a seed's address. So the node asks only the listed seeds, not the first members that have left, and never asks again once its acceptors
have confirmed its membership. Asking in every outage would open running nodes to a removed key. A node that ran, cut off, while all its servers were
replaced therefore needs a restart, and its status says so.

A survey that finds no leader now also asks the seeds that are not in its membership.

**The tests.** `a_node_whose_servers_have_all_been_replaced_finds_the_cluster_through_its_seeds` in `cli/tests/node/seeds.rs`, with real processes, and
`a_node_says_so_while_only_unknown_nodes_show_it_a_later_epoch`. In the simulator, such a node is given the membership once the faults have ended.

**The cost.** With `seeds`, one connection to each acceptor after a start. A survey without a leader can take a second longer if a retired seed does not answer.

## What an independent review added

A removed key that is not revoked can answer at a seed's address, and nothing told an operator of such a seed. `gridlog up` even added each new server to `seeds`, and never took one out.
It now does, and with TLS `health` reports `stray_seed` for a seed in the asker's file that is no server's address under any name.
The test is `health_warns_of_a_seed_that_is_no_server_and_a_local_cluster_keeps_none`. The cost is a lookup of names in a survey, only if some seed is not written as a server's address.
