# async-watch-keeps-its-process-alive

**Who found it.** An independent test of the fixes.

**How it showed.** A Python program that ended while a task waited on an idle `AsyncWatch` never exited.

**Cause.** [A fix](python-watches-stall-their-client.md) had the watch's thread pass over heartbeats until the main thread ended. The interpreter joins a pool's threads before it marks that.

**Fix.** The thread returns after three heartbeats.

**Test.** The case of this name.
