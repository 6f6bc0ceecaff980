# one-sidecar-is-no-longer-enough

**Found by** a reading of the manual.

**How it showed.** The manual of 0.3.0 said that one sidecar is enough for a host. It now asks for two above 200,000 requests a second.

**Cause.** A sidecar's event loop is one thread. [a-sidecar-that-is-behind](../a-sidecar-that-is-behind.md) has the figures.

**Open.** No fix has been tried. The next step is to give a sidecar more threads.

**Test.** It has no test. One needs a benchmark of one host, on quiet cores.
