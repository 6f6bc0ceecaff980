# moved-node-joins-two-hosts

**Found by** an independent test of healing.

**How it showed.** `member move` gave a node that ran with `--listen` an address on another host. The leader logged the two hosts as one machine, and `health` said that one host held a write quorum.

**Cause.** Such a node runs on where it was, and went on naming its machine. The leader took that for the machine of its new host.

**Fix.** A node stops naming its machine once the membership puts it on another host than it started on.

**Test.** The fault case of this name.

**Cost.** None.
