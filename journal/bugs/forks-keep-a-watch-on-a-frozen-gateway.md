# forks-keep-a-watch-on-a-frozen-gateway

**Who found it.** An independent test of the fixes.

**How it showed.** In a Python process that forked every 2 s, a watch stayed with a frozen gateway.

**Cause.** [Each fork begins the stream again](child-of-a-watcher-aborts.md), and so began its silence again.

**Fix.** The watch keeps the time of its last response, and looks for a gateway that answers once that is too old.

**Test.** The case of this name.
