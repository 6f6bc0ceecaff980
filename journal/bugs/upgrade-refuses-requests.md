# upgrade-refuses-requests

**Found by** a reading of the journal.

**How it showed.** [A rolling upgrade on shared cores](../outside-check-of-0.4.0.md) refused 90,201 requests, or 0.8%.

**Cause.** It is likely the lower capacity of release 0.3.0. In a later run at 420,000 requests a second, that release refused some before any restart, and none was refused once the first host had 0.4.0. A rolling restart of 0.4.0 refused none. Each was run once.

**Open.** No fix has been tried. The next step is to repeat those runs from 0.4.0 to this release.

**Test.** It has no test. One needs a rolling upgrade near the capacity of busy cores.
