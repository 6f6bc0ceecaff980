# peak-misses-its-latency

**Found by** a reading of the journal.

**How it showed.** [At the peak](../the-whole-target-again.md), the p99 was 179 ms, against an aim of 81.

**Cause.** It is not known. Pacing was suspected, but a trial with quicker pacing did not help.

**Open.** No fix has been tried. The next step is to trace a batch at the peak.

**Test.** It has no test. One needs the peak load, on many machines.
