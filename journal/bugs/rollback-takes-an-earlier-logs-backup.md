# rollback-takes-an-earlier-logs-backup

**Who found it.** An independent test of rollbacks.

**How it showed.** After the log had begun again, a rollback took a backup of the earlier log, and gave today's files the names and sizes of old ones with the same IDs.

**Cause.** It compared the cluster's ID and the volume's, and not the log's.

**Fix.** It compares the log that the replayed state comes from with the one that has answered its client. The membership could not serve, since the first one has no log.

**Test.** The fault case of this name.

**Cost.** None.
