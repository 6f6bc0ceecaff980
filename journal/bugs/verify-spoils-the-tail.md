# verify-spoils-the-tail

**Found by** a reading of the journal.

**How it showed.** [In one run](../coming-back-sooner.md), `verify` under load gave writes a p99 of 135 ms, where release 0.3.0 gave 17.

**Cause.** It was not traced. The audit now runs on all the cores, and the lanes copy pages of many cloned partitions at once.

**Open.** No fix has been tried. The next step is to pace the audit.

**Test.** It has no test. One needs a benchmark of 100 million files on quiet cores.
