# pinned-lanes-share-a-core

**Found by** an independent test.

**How it showed.** With `--pin`, the first of two replicas on a machine was replaced. The new one pinned its lane to the core of the running one's, and the first core stayed idle.

**Cause.** `Cores::of` goes by a replica's rank in the membership, and is evaluated only at its start.

**Open.** No fix has been tried. The next step is to claim cores on the machine itself, or pin again at each change.

**Test.** The fault case of this name is expected to fail.
