# reads-of-tiny-records-starve-others

**Found by** an independent test of streams.

**How it showed.** A flood of reads of the last of 16,000 empty records took a quiet tenant's median from 2 ms to over 66.

**Cause.** A search scanned its chunk record by record, and was charged as if that had 256. Trims did the same.

**Fix.** A chunk keeps the offset of every 256th record, in memory only, and a search begins at the nearest.

**Test.** The fault case of this name, and `a_search_among_tiny_records_begins_near_its_goal`.

**Cost.** Two bytes for each 256 records.
