# salvage-takes-a-damaged-journal-for-whole

## How it showed

Found by reading. One page in the middle of the only up-to-date replica's journal is damaged, and the
acceptors are lost. The replica loads up to that page and reports nothing. `backup --from-replicas` then exits
0 without every later write.

## The cause

A journal ends at its first bad frame, whether that is damage or a torn tail. That is harmless while the log
can supply the rest, and nobody asked which it was.

## The fix

A load looks for signs that the journal went on: a later page that begins a save of the same segment, a
segment beyond a gap, a header that cannot be read, or a read error. The replica reports that until it has
applied another slot, and the backup then fails unless it is given `--allow-dropped` or `--without`. What the
replica replays and serves is unchanged, so a false alarm costs only a flag.

Damage to the very last save cannot be told from a torn tail, and neither can a file that was cut short or
removed. Those are missed, as is a save that lies more than 16,384 slots or 256 would-be frames beyond the
damage.

## The test

`a_journal_that_is_damaged_before_its_end_is_copied_only_by_consent` in `crates/cli/tests/data/salvage.rs`.

## The cost

One field in `ReplicaStatus`. If the last segment is a reused file, a load reads 16 bytes from each of its
remaining pages at most. That was not measured.
