# long-name-loses-a-restores-gap

**Found by** an independent test of restores.

**How it showed.** In a restored cluster, a stream with a long name was deleted and made again. A read in the restore's gap gave `trimmed`, and not `beyond_end`.

**Cause.** The tombstone that is kept under a hash of the name had only the stream's end, and not its `Numbering`.

**Fix.** It keeps both.

**Test.** `the_gap_outlasts_a_delete_however_long_the_name_is`.

**Cost.** 16 bytes for each gap of such a deleted stream.
