# moved-member-runs-twice

**Found by** an independent test of the operator's tools.

**How it showed.** A server was restarted with `--interface 0.0.0.0` and the name of a batcher that had moved away. It ran a double of that batcher, to which its other members talked. `health` blamed the network. New clients were served.

**Cause.** At a start, only a failure to listen shows that a member is elsewhere. `Endpoint::pass` then prefers a sibling with the ID.

**Open.** No fix has been tried. The next step is to mend [moved-name-keeps-its-server-down](moved-name-keeps-its-server-down.md), whose fix covers this.

**Test.** The fault case of this name is expected to fail.
