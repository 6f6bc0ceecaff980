# unreadable-sector

**How it showed.** Reads of one snapshot failed with `EIO`. A backup that read the file killed the replica, which then exited at every
start, beside two sound peers.

**Cause.** Only a bad checksum or a short file counted as damage. Any other error from a read was fatal.

**Fix.** A read that gives `EIO` is tried again for two seconds, a page at a time. A page that stays unreadable counts as garbled: a serving
replica repairs its disk from memory, and a load reports damage, or ends the journal there. `EIO` from a write or a sync stays fatal.

The error may pass, and may strike every replica at once. So a replica loads once more before it deletes a checkpoint that gave one, and loads
again every five seconds while no peer can help. A repair keeps no old file as a spare, and a damaged segment is never reused. Spares and
segments are written over in whole pages, since writing a part of an unreadable page fails too. An unreadable `machine` or `state-hash` is
written again.

**Test.** Replica's `a_replica_with_an_unreadable_page_is_rebuilt_from_a_peer`, `a_source_with_an_unreadable_snapshot_stays_up_and_writes_it_to_a_new_file`,
`a_read_error_that_passes_costs_nothing_even_if_it_strikes_every_replica` and `a_disk_that_gave_a_read_error_is_loaded_once_more_before_it_is_wiped`.

**Cost.** A bad page holds up its reader for two seconds, which for a peer's request is the journal's thread. A rebuild after a read error takes one more load.
