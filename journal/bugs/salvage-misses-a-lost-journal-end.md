# salvage-misses-a-lost-journal-end

## How it showed

The acceptors were lost, and the only replica's journal was zeroed from its last write on, or cut short there.
`backup --from-replicas` exited 0 without that write. A replica whose whole journal had been removed counted as
one with an empty folder.

## The cause

Such a journal looks exactly like one that never went further, and nothing else on the disk said how far it had
gone. A replica that had seen signs of damage also forgot them once a peer had given it a single slot.

## The fix

After each save that raises its durable slot, a replica writes that slot to the file `high-water`. While it has
applied less than the file said at its load, its status says that it is cut short, and a backup from replicas
needs `--allow-dropped` or `--without`. The file is written after the journal's sync, so it is never too high, and
it is never lowered, so a restart does not forget. It changes nothing that a replica replays or serves.

The file is not synced. After a power cut it may be as old as the system's delay in writing dirty pages, and
only the signs in the journal itself then show damage to the saves since. Closing that would take a second sync
for each save, and a fault that took the file too would still not show.

## The test

`a_journal_that_has_lost_its_end_is_copied_only_by_consent` in `crates/cli/tests/data/salvage.rs`.

`stopped_during_a_checkpoint` in `earlier_log.rs` imitates a power cut by putting back an earlier manifest and
journal. It now puts back `high-water` with them, since no power cut leaves that file ahead of the journal. Its
assertions are unchanged.

## The cost

One more file in a replica's folder, and one small write without a sync for each save. That was not measured.
