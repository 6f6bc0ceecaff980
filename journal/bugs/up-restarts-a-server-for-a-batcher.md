# up-restarts-a-server-for-a-batcher

**Found by** an independent test of the operator's tools.

**How it showed.** Under `gridlog up --servers 3`, giving a batcher another port restarted its acceptor and replica too. With a third server frozen, that caused no outage in 36 moves.

**Cause.** `LocalCluster::follow` ends the process of a changed member unless its host has changed.

**Open.** No fix has been tried. The next step is to leave a shared process alone if the member has no data, since the process starts that one again.

**Test.** The fault case of this name is expected to fail.
