# collector-never-reaches-the-last-partitions

**Found by** an independent test of wide clusters.

**How it showed.** With 448 partitions and reads of 20 ms, `collect_list` always gave `unavailable`, so a dead file in a late partition was never reported. With 100 partitions it took 4.3 s.

**Cause.** `on_end_of_queue` makes two reads for each holder, one after another and within one timeout, and keeps no progress.

**Open.** No fix has been tried. The next step is to ask the holders side by side.

**Test.** The fault case of this name is expected to fail.
