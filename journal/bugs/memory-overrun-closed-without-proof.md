# memory-overrun-closed-without-proof

**Found by** a reading of the journal.

**How it showed.** `random-mix-passes-the-memory-bound` once peaked at 430 MiB against a bound of 428. Later runs have reached 403.

**Cause.** It is not known. [That case's page](random-mix-passes-the-memory-bound.md) has a likely one, which is fixed. In [the traced runs](../the-gate.md#a-reading-of-every-case) the peak came from holes in the allocator's pages.

**Open.** No fix has been tried. The next step is to trace a run that comes near the bound.

**Test.** That case must pass, and no test shows the overrun.
