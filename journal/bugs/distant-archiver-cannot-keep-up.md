# distant-archiver-cannot-keep-up

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** At 80 ms from the replicas and 20 MB a second, the archive was 11 s behind after 30 s.

**Cause.** One page of 1 MiB was in flight, and none while a segment was stored.

**Fix.** It reads up to 16 stretches at once, and goes on reading while it stores. See [the design](../an-archiver-that-keeps-up.md). The script was then 1.0 s behind at 20 MB a second, and 1.3 s at 47.5.

**Test.** `a_distant_archiver_keeps_up`. The planted bug `archive-reads-one-page-at-a-time` takes the fix out.

**Cost.** From far away, about half a page is read twice at the end of each stretch. A near archiver reads one stretch, and wastes nothing. A base is still copied one chunk of 256 KiB at a time.
