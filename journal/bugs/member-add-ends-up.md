# member-add-ends-up

**Found by** an independent test of the operator's tools, with `up-stops-for-one-node`.

**How it showed.** A node was added while the authority's key was off the machine, and `gridlog up` stopped the whole cluster. It also would not resume a cluster in which one proxy leader's key had been revoked.

**Cause.** Any node's failure to start ended the launcher, which then stops its nodes.

**Fix.** At its start it goes on if the layout can serve without the nodes that failed, by the rule that `health` uses. An acceptor is never done without: a first version tried that, and an existing test then waited for ever for an election. Later it reports a failure and tries again.

**Test.** The two cases of these names.
