# full-log-stops-lists

This bug is open. It was found by an independent test of the clients.

**How it shows.** While the log is full, `ls`, `quota get`, `du` and `export` of a split directory time out. `stat` works, and so do all four on a whole directory.

**Cause.** A page that spans ranges, and a split directory's usage, must be read from several partitions at one position. The batcher logs such a read to give it that position, and a full log takes no records.

**What was considered.** None of these was built.

| Way | Assessment |
| --- | --- |
| Read each part twice, and accept equal answers | Unsafe. A file that is renamed away and back between the reads can be missed |
| Read each part once, since the log is full | Unsafe. A batcher knows only that its own writes are stuck |
| Send the parts as ordinary reads, each answered with the point in the log that its lane has reached | This should work. The client already joins only parts of one position, and the lanes agree once the log has stopped. It needs a new kind of query from batchers to replicas. The point must also fix the log time, which ends leases, and must never equal a logged read's position |

The last way does not cover the usage of a directory with over 16 holders, which the home partition counts by logged messages. The client would have to ask all the holders instead.

**Test.** The fault case of this name is expected to fail.
