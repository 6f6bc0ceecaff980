# shrunk-bundle-frees-nothing

**How it showed.** An independent review of [cancelled-move-fills-the-disk](cancelled-move-fills-the-disk.md) found three ways in which a full disk stayed
full, though a checkpoint could have freed it.

**Cause.**

- Only snapshots with files of their own went first. The space of small partitions that had been deleted or moved away was in bundles, which waited
  behind a snapshot that did not fit.
- A snapshot went first only if its size in memory was under half of its old file. One that had shrunk by less waited too.
- A checkpoint was due on a full disk only once a slot had been left out of the journal. An acceptor on the same disk stops the log first, so none might come.

Each try at a file that could not fit also filled the disk, and so took the room of that acceptor.

**Fix.** On a tight disk a file is measured before it is begun. One that cannot fit is passed over, and that checkpoint then writes only the files that have
shrunk, and no manifest. A bundle that may hold the newest snapshot of a partition still waits for that partition's own file. A replica that has no room and
has a journal checkpoints at once. A state transfer writes nothing if its files cannot fit, and the pause between tries grows to 8 s, so that the peer's hold lapses.

**Test.** The last six tests in `crates/log/replica/tests/replica/full_disks.rs`. The planted bug is `bundle-overtakes-its-outdated-partition`.

**Cost.** On a tight disk each file is encoded twice. While a checkpoint is stuck, the changed files are measured every two seconds.
