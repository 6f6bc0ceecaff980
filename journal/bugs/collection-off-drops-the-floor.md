# collection-off-drops-the-floor

**Found by** two independent tests, of rollback and of the state machine. It was also called `floor-is-lost-by-off-and-on`.

**How it showed.** After `collect off` and `collect on`, a volume with a floor of 48 hours gave its collector a file that had died a second ago.

**Cause.** The floor was a part of the volume's `Collection`, which went with the queue. A plain `collect_set` also replaced the overwrites, whatever the floor.

| Option | |
| --- | --- |
| Refuse to turn collection off under a floor | The manual's way to delete a volume would never end |
| Refuse only while the volume has entries | An empty volume still loses its floor, and so does a forced off or an uneven restore |
| Keep the floor while collection is off (chosen) | Nothing new is refused, and one rule covers every way to stop |

**Fix.** From format 7, the home partition keeps the floor and the overwrites in an empty hidden directory, so digests and checkpoints cover them. It states them in its vote on the next `collect_set`,
and every holder opens its queue alike. They go with the volume. Under a floor, a plain set keeps the overwrites. Without one it still turns them off, or no Go or Python program could.

**Tests.** `one_tree/floors.rs`, and `keep_a_floor_through_other_changes` in `fix-forgets-its-format`.

**Cost.** One directory for each volume that has a floor and does not collect. The old rule holds until `upgrade finish`.
