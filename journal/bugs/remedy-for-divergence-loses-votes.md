# remedy-for-divergence-loses-votes

**How it showed.** An independent review followed "If replicas differ" on a plain cluster of three nodes, whose outvoted replica was the right one.
It moved the other two data folders aside, as it was told. The cluster never had a leader again.

**Cause.** A node that is also an acceptor keeps its votes in that folder, so the advice emptied two acceptors of three.

**Fix.** The documents, `status` and `health` now name the `replica` folder, which has the state and the verdict and nothing else.

**Test.** The fault suite's `remedy-for-divergence-loses-votes`, which moves whichever folder the replica's status names.

**Cost.** None.
