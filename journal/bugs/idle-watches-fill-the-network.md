# idle-watches-fill-the-network

**Found by** an independent test of wide clusters.

**How it showed.** On 50 shards of 8 lanes, each idle watch of a spread volume pulled 30 MB a second. Seven filled a batcher's gigabit link, and another client's `stat` went from 1.5 ms to about 90.

**Cause.** Every page carries its lane's whole map of 65,536 partitions, which takes 8 KiB.

**Open.** No fix has been tried. The next step is to send the map only when the watcher lacks it, and ask only the volume's holders.

**Test.** The fault case of this name is expected to fail.
