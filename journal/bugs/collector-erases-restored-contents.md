# collector-erases-restored-contents

**Found by** a reading of the documents, and then shown on the real program by an independent test.

**How it showed.** A restore brought back five of ten files whose contents a collector had erased. It only warned, and not even that if collection had begun, or the floor had been lowered, after the restored moment.

**Cause.** `Restoring::warnings` saw only the state at the moment, and nothing acted on its answer. After an uneven backup it was asked only once the repair had turned collection off.

**Fix.** A restore with warnings is refused after its replay and before its generation is recorded, unless it has `--assume-contents`. The flag has the meaning that it has for `rollback`.

- An archive's moment is as old as the archive goes on after it, since the old site's collectors ended with it. So the newest moment is never refused. That belief was wrong: see [restore-takes-an-archives-end-for-the-collectors](restore-takes-an-archives-end-for-the-collectors.md).
- `Sequel` reads the later journal of the shards that had the restored partitions, and gives the machine the commands that it asks for. The file service follows each volume's `collect_set`s from its state at the moment.
- A plain backup and a gap cannot show later commands, and the restore says so.

Replaying the newest moment too, and comparing the two states, would bridge gaps. It lost because it misses collection that was turned on and off again, and needs a second shard's memory.
A floor by default lost because a day of 10,000 deletes a second takes over 50 GB. `rollback` needs no refusal, since it revives only rows that no collector can have listed.

**Test.** The tests in `crates/cli/tests/data/floors.rs`. The case that showed the bug is now refused at `restore --data` and `restore --dir`.

**Cost.** A restore of an earlier moment reads the later journal of its shards once, unless it has the flag. The backup of a volume that collects without a floor always needs the flag.
