# abandoned-move-looks-healthy

**How it showed.** `volume move` was killed between its two steps. Every backup then failed, and `gridlog health` said that all was well.

**The cause.** No rule of `health` looked at the placement. Replicas mention a move only until they have copied it.

**The fix.** The warning `move_unfinished` lasts as long as a move does. No node can tell whether the command is still running, and backups are refused either way. While the replicas
copied, `health` already warned. The remedy, which a refused backup now also gives, is `shard finish` or `shard cancel`.

**The tests.** `an_abandoned_move_needs_attention_until_it_is_cancelled_or_finished` in `cli/tests/data/health.rs` carries out both, and takes a backup after each. The case of this name failed before.

**The cost.** None.
