# failed-sync-is-forgotten

**How it showed.** The replicas' disks were thin volumes of one pool, which was full for a moment. A sync of each journal failed, and each
replica exited, as it should. They were restarted, and 200 files were created. After a clean reboot all 200 were gone, and the log had
been trimmed past them.

**Cause.** After a failed `fdatasync`, Linux keeps the pages in its cache, marks them clean, and reports the error once. The next process
read those pages, synced the file with success, and took them for durable. After the reboot there was a hole there, and the load deleted
every segment beyond it.

**Fix.** A *save* is what one sync makes durable. It ends with a closing frame and is padded to the end of its page, so no page that holds
a synced slot is written again. A save is begun only after the one before it has been synced, so only the last that a load replays can be
in doubt. The load copies that one, from the bytes that it has verified, to a new segment with a higher serial number, and syncs it. Writing
it again in place would not be safe: it may have been durable and reported, and a power cut may ruin a page that is being written.

- Where two segments end at the same slot, the newer is believed, since it is the copy.
- If the copy does not fit, those slots do not count as durable and nothing is appended. No segment that has them is freed meanwhile. The
  random histories found that last rule: a spent original was freed while its copy was only in the cache.
- Segments beyond a hole stay until the replica has been sent the next slot. They are then removed, durably, before anything is appended,
  since their last save may be in doubt too.

**Test.** Storage's `a_save_whose_sync_failed_is_written_again_before_it_counts_as_durable`, and 5,000 histories in
`no_durable_slot_is_lost_to_failed_syncs_full_disks_or_power_cuts`. The planted bug `last-save-not-copied` takes the fix out.

**Cost.** Each save takes whole pages of 4 KiB, so an idle replica's journal grows by a page for each save, up to ten a second, and
a quiet cluster now writes a checkpoint every few hours. Padding does not count towards a `journal_floor_kib` below 32 MiB: when it did, idle
replicas with a small floor checkpointed all the time, and a backup from stopped replicas found no common slot. Each start writes one save again. A replica that starts on a full disk reports one save less as
durable until it has room. The journal has format 3 and new file names, and the folders of earlier releases are refused.
