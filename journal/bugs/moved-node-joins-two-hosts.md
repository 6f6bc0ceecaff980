# moved-node-joins-two-hosts

**Found by** an independent test of healing.

**How it showed.** `member move` gave a node that ran with `--listen` an address on another host. The leader logged the two hosts as one machine, and `health` said that one host held a write quorum.

**Cause.** Such a node runs on where it was, and went on naming its machine. The leader took that for the machine of its new host.

**Fix.** A node stops naming its machine once the membership puts it on another host than it started on.
A first try did that in the event loop, which hears of a membership only after the first report of its epoch has been sent.

**Test.** `a_node_that_runs_on_after_a_move_does_not_join_its_two_hosts`.

**Cost.** None.
