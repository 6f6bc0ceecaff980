# stale-snapshot

**How it showed.** One replica's `pack-N` went back to an earlier, valid version, as when a disk loses a rename. The replica loaded without
complaint, said `not_found` of an acknowledged file, and acknowledged a second `create` of it. A move of the volume made the loss permanent.
If its `state-hash` was current, it exited at every start, beside two sound peers.

**Cause.** The manifest listed only the names of its files. Nothing checked that each snapshot has every change up to the manifest's slot.

**Fix.** The manifest has a *floor* for each partition: the lower of its own slot and the last slot that may have changed the partition. A
load reports damage if a partition's newest snapshot is below its floor, or absent. That comes before the replay check, which stays fatal.
A snapshot at or above the floor is safe, since no change lies between the floor and the manifest's slot, and the journal has the later ones.

Floors differ between replicas, because a load or an import raises them. So before a state transfer replaces bundles, the replica rewrites
its own manifest without the floors that rest on those bundles. The peer's manifest, which comes last, brings the peer's floors. If the
transfer is never finished, those partitions have no floor until the next checkpoint. A restore writes floors too.

**Test.** Replica's `a_snapshot_or_bundle_that_has_gone_back_is_not_served_and_is_replaced_from_a_peer` (planted bug `floors-not-checked`), and
`a_transfer_that_is_cut_short_does_not_make_a_peers_older_snapshot_seem_stale` (`floors-outlast-a-transfer`).

**Cost.** The manifest grows by a few bytes for each partition that has been used. A state transfer first needs room for a second manifest.
Snapshots, bundles, the manifest and a backup's `manifest.json` have format 3. A restore still reads format 2, without floors.
