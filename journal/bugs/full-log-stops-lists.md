# full-log-stops-lists

It was found by an independent test of the clients.

**How it shows.** While the log is full, `ls`, `quota get`, `du` and `export` of a split directory time out. `stat` works, and so do all four on a whole directory.

**Cause.** A page that spans ranges, and a split directory's usage, must be read from several partitions at one position. The batcher logs such a read to give it that position, and a full log takes no records.

**What was considered.**

| Way | Assessment |
| --- | --- |
| Read each part twice, and accept equal answers | Unsafe. A file that is renamed away and back between the reads can be missed |
| Read each part once, since the log is full | Unsafe. A batcher knows only that its own writes are stuck |
| Send the parts as ordinary reads, each answered with the point in the log that its lane has reached | **Built.** The client already joins only parts of one position, and the lanes agree once the log has stopped. It needs a new kind of query from batchers to replicas. The point must also fix the log time, which ends leases, and must never equal a logged read's position |

**Fix.** From format 6, a batcher whose writes are stuck sends each part as a `PartQuery`. A lane names its answer after its last slot, counted down from the highest position. No client changed for that, so those of 0.3.0 gain too.
It is safe whether or not the log is really full: parts of one slot are a state that lies between the call and its return. If the log does move, the parts may never match, but the batcher is then no longer stuck.
A batcher refuses such a query from a client, since the wrapper would hide it from the check of access.
An independent review found that replicas, which check a sidecar's queries again, saw only the wrapper. They now judge the query in it.

Our first version mended only `ls` and `export`. A new client knows no holders, so its `quota_get` went on to a count. It now reads once more, from the holders that the first read has named.

**Over 16 holders** stayed open for a turn. The home partition counts such a directory by logged messages, and we thought that a client could not tell a full log from a slow one until its time was up.
But a batcher whose log has stood still for a second refuses the count, and the session only hid that by retrying. The count is now tentative, and its refusal leads to one read of all the holders. If that fails too, the next count waits as before.
A new client had no session, so its count never left. The refusal of a session now ends the tentative writes that wait for it.
A client that wants no retries still gets `unavailable`. That includes the load generator, whose 20,000 counts a second would otherwise become millions of reads in each outage.

**Tests.** The fault case of this name, and `a_count_that_is_refused_gives_way_to_a_read_of_all_the_holders`. `a_read_of_several_partitions_goes_in_parts_only_while_the_log_is_stuck` and `parts_that_are_not_logged_share_a_name_only_if_they_are_of_one_slot`.
