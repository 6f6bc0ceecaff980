# two-places-repeat-tokens

## How it showed

A cluster was backed up to `backups/monday/gridlog` and to `backups/tuesday/gridlog`. Both were restored, and both
restores exited 0 and chose generation 1. Their first fencing tokens were 281474976710661 and then 281474976710660.

## The cause

The records of generations lie beside a backup, so these two have a folder of records each. Each folder is an original,
and neither knows of the other.

Records that were deleted, and then made anew by a later backup, were a second place under the first one's name. A restore from a
copy of a backup, with `--generation`, was recorded only beside the copy.

## The fix

All that two backups share is the cluster, so the cluster remembers the *address* of each folder of records. An address is the
folder's name and what tells it from a copy.

1. Just before it writes its manifest, a backup gives its address to every acceptor and replica that answers. Each saves it in the file
   `backup-places`, and then answers with all that it has. So of two backups that race, at least one learns of the other.
2. The backup puts those addresses in its manifest, and links its folder with each of the others, in both directions.
3. A restore follows the manifest and the links. It takes the generation after the latest in any folder, and records it in all of them,
   in a fixed order. If a folder is gone, replaced or unreadable, it refuses and asks for `--generation`.
4. A folder that the restore may read and not write is accepted only if it has a link back.
5. A restore gives the addresses to the new nodes. A node asks all its peers for theirs when it starts, and later one a minute.

If no node can save the address, the backup succeeds with a warning, and its restore needs `--generation`.

Three other designs lost.

- **The address in the log,** as part of the membership. A backup from replicas has no log to write to, and is just the kind that is
  taken in a hurry to an unusual place. The first backup would also have been a reconfiguration, and tenants would have seen the paths.
- **One home for all records.** A restore would need to write to it, so one read-only vault would stop restores from all the others.
- **Positions from the clock.** They need no memory, but promise D2 forbids that safety depends on a clock.

## What no restore can know

A restore decides by what it can read. Suppose that it can read exactly the same in two histories, of which only the second has an
earlier restore. In the first it must succeed without a flag, or no restore ever could. It then does the same in the second.
That leaves four cases, and in each no copy of some fact can be reached.

- **A backup of an earlier release** told no node of its place. Other places learn of that one only through a later backup there, or of a cluster restored from it.
- **Every folder of records is rolled back** to before a restore, with its times of creation. If one folder escapes, the restore sees it.
  Most of this case was later closed: see [rolled-back-records-repeat-tokens](rolled-back-records-repeat-tokens.md). For the cases before and after it, see [unknown-place-repeats-tokens](unknown-place-repeats-tokens.md).
- **Every node that was told of a place is lost or cut off before it has told a peer,** and the next backup, to another place,
  is taken from the nodes that are left. A backup from replicas with `--without` can be such a backup.
- **A restore with `--generation` cannot reach a place, and neither could the backup that it restores.** Nothing can then be written
  there. This case is not silent: the restore names the place, and says to give a higher generation to restores from there. The next
  backup to that place also learns of the other from the nodes.

## The test

`crates/cli/tests/data/places.rs`, and the case of this name in the fault suite.

## The cost

Once a folder of records is gone, every later restore of that cluster and its descendants needs `--generation`. That includes a folder
that was put back from a copy, which one such restore used to settle: the same path may still hold the original on another host.

A backup or a restore waits up to 20 s at a time for a store that does not answer. A backup also waits a second or two for a node
that is frozen. Each acceptor and replica makes one more connection a minute. There is one more order and one more response on the wire, one more
file in a node's folder, and one more field in a manifest. `gridlog_node::format_with` takes one more argument. Nodes remember the first 64
places, and later ones find each other through those.
