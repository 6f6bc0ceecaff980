# retired-acceptor-stays-a-spare

**Found by** a reading of the manual.

**How it showed.** The guarantees ask for an acceptor that gives up its seat to be removed, since from an older disk it can bring a past grid back. `grid reshape` and the healer keep it as a spare.

**Cause.** That is by design, since a shrunk grid grows again onto those spares.

**Open.** No fix has been tried. The next step is to have `grid reshape` remove them, and narrow the condition for the healer's.

**Test.** The fault case of this name is expected to fail.
