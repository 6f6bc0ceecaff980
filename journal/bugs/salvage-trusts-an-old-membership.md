# A backup from replicas trusted a membership that was older than their journals

**How it showed.** An independent review found it by reading, and tests then showed it. A node saves its membership apart from its journal, and keeps the older copy if its disk is full.
So every surviving node may restart with a membership from before a change that the journals have. `backup --from-replicas` then went wrong in three ways.

- A move had begun, and its source ended before that. The command exited 0, and left out writes that the destination had.
- A move to a vacant shard had ended. The command exited 0 with a backup that lacked that shard, which no restore accepts.
- A move had begun, and both shards had it. The command asked for `gridlog shard finish`, which cannot run without the acceptors.

**Cause.** It took the latest membership that any node gave for the last one in the log.

**Fix.** It first reads the journals from that membership's slot on, and begins again with any later one that it finds. Members that were known keep their addresses, since that is where they run.
A replica whose checkpoint is of a still later placement may have writes to any partition, so leaving out its slots takes `--allow-dropped`.

**Tests.** `a_move_whose_start_only_the_destinations_disk_shows_costs_writes_only_by_consent` and the two tests after it in `crates/log/backup/src/salvage/tests.rs`,
and `a_move_that_no_node_has_saved_as_its_membership_is_found_in_the_journals` with real processes. The planted bug is `journals-are-not-searched-for-changes`.

**Cost.** A backup from replicas reads about one shard's journal a second time.
