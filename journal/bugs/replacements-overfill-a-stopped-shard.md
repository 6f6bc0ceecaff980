# replacements-overfill-a-stopped-shard

**Found by** an independent test of full shards.

**How it showed.** A volume collected, and its collector was down. Uploads on another shard were renamed over its files. 19,200 of those ran in the stopped volume, and its shard held 187 MiB under a limit of 8.

**Cause.** A file that arrived was credited with the space of the one that it replaced, though that one stayed in the queue of dead files.

**Fix.** From format 5 on, there is no such credit in a volume that collects. A replacement within one partition brings nothing in, and goes on.

**Test.** `a_replaced_file_that_is_queued_makes_no_room_for_one_from_elsewhere`.

**Cost.** Such renames give `no_space` until the collector has made room.
