# three-zones-do-not-heal

**Found by** an independent test of the operator's tools.

**How it showed.** Three machines in three zones served nothing after the loss of a zone and then of one more acceptor, even with a spare host in each zone. With two working hosts in each zone they served.

**Cause.** `init` gives one column unless each zone has two working hosts. That shrinks to two acceptors, which cannot pass a seat once either is down.

**Open.** No fix has been tried. The next step is to seat a spare of a surviving zone in place of shrinking, which would put two acceptors of the column in one zone.

**Test.** The fault case of this name is expected to fail.
