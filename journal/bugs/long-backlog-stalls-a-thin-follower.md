# long-backlog-stalls-a-thin-follower

**Found by** an independent test of the fix for [reader-on-a-thin-link-stops](reader-on-a-thin-link-stops.md). That page has how it showed, its cause, its fix and its test.

**Cost.** A follower whose pages each take over 170 ms reads fewer than six ahead.
