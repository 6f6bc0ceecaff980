# A rollback that knows before it writes

## The problem

Independent tests of 0.4.0 found thirteen bugs in [the first planner](rollback.md#a-rollback), and most had one cause. It undeleted directories to look inside, exchanged entries before it knew that their data could
return, and did not record where an entry had come from. So it was rewritten to a few rules.

1. **Entries from the trash wait at the volume's top,** and [live ones in their own directories](bugs/rollback-hides-live-files-over-a-quota.md), under names that say which path's rollback staged them, and whether they came from the trash. Every run reads all of those.
2. **Prepare, then replace.** An old file gets its old data first, and one guarded move then trashes its successor.
3. **A newer directory is never moved,** and is removed only while it is empty. It stands in for the old one.
4. **A guard is never refreshed.**
5. **Only what was not alive at the moment may go:** a newer ID, or one that was in the trash or dead then.
6. **A directory is read as soon as it is undeleted,** and what is not wanted of it goes back at once.
7. **"Gone" is said only if everything was read.**

## What was considered

**A staging directory.** It takes a name under the volume's quota, so a directory that exactly fits could not return. It would also have to be made and removed beside concurrent runs. A prefix of names has neither problem.

**Refusing to open newer deleted directories,** and printing the `undelete` instead. That is simpler, but `mv` into a new directory and `rm -r` of that is just what a rollback is for, and 0.4.0 handled it.
Old directories need the same steps anyway. The price is that an opened directory gets a new term in the trash, and an odd path there.

**Leaving the stand-in for good.** Then `rm -r trip; mkdir trip` would cost the old directory its ID and quota, which 0.4.0 gave back and the outside check demands. Emptying the newer directory first and
replacing it would be cheapest, but trashes the successors before a quota has let their predecessors in. So only the names that both directories have are replaced inside the stand-in, one by one.
Those then move to the old directory, which replaces the empty stand-in. If that is refused, they move back and the stand-in stays.

**No exchange at all.** A move cannot put a directory in a file's place, and a delete before it could leave neither. So that one case keeps its exchange. A file's version covers all of it, so that is safe.

**Sending a refused write just once more.** With room for 10 files, nearly all of a thousand concurrent undeletes are refused, and so are their repeats. The number that begin in a round must follow the successes of the last.

### Uploads

Nothing tells an upload from a log that was open. Both are leased at the moment, and renamed later. Moving an upload back hands it to a store's collector. Trashing every such file takes open logs.
Leaving them all keeps yesterday's files from returning, and a busy store has uploads at every moment. So a file that has stayed in its directory is moved back, as a rotated log should be.
One that has left it is trashed only if it has replaced an old file, and its ID is printed. Any other stays, and is named.

## The random histories

`rollback/tests/histories.rs` runs the real planner against the real state machine in one process, on formats 6 and 7. A history has a few dozen writes among three names, and may have quotas, leases, uploads, overwrites and
permanent deletes. The rollback is run plainly, interrupted at random writes, undone, run dry, and run with a tenant that writes between any two requests. The gate takes 2,000 seeds of each. The volume is not split, so
splits are left to `tests/data/rollback.rs` and the fault cases.

It found two faults in the new planner:

- **Seed 11,684.** The old directory took its stand-in's entries at the volume's top. That took them out of the quotas above, and after an interruption one could not get in again. The old directory now waits beside its stand-in.
- **Seed 19,042.** A link was made again while its directory did not fit. The old link then turned up, and stayed in the wrong place, with status 0.

After those fixes, 150,000 seeds passed plainly and with interruptions, and 30,000 with the racing tenant.

Eleven of the old planner's faults are planted in the new one, in `tools/mutants/bugs/cli.toml`, and the gate's seeds catch each. At first they missed two: the refreshed guard, and the list of a directory that
had just been made again. Both need a write to one path between two particular requests. So the tenant now often aims at the path of the next request. The guard is still the rarest, first caught at seed 952.

## Measured

0.4.0's command and this one, in the `quick` profile, took turns against a cluster of 0.4.0 with one replica. All ran on four cores of a heavily overloaded machine, so the times are rough. Each directory had 1,000 files.

| Since the backup | Writes, then and now | Seconds in 0.4.0 | Seconds now |
| --- | --- | --- | --- |
| 100,000 files deleted into the trash | 1 and 1 for each file | 2.1, 2.2, 2.3 | 2.1, 2.2, 2.5 |
| 100,000 files deleted for good | 1 and 1 | 2.2 | 2.4 |
| 20,000 files replaced | 3 and 2 | 1.0, 1.0, 1.3 | 0.9, 1.0, 1.0 |
| 50,000 files replaced | 3 and 2 | 3.3 | 3.7 |
| The top deleted, and made again with all 100,000 names | 1 and 2 | 1.9, 1.9, 2.2 | 4.1, 4.3, 4.7 |

The last row is the price of never moving a newer directory. With 20,000 replaced files and room for 10, one run took 8 s and 140,000 writes. 0.4.0 had not finished after a minute and 4.2 million.

0.4.0 was killed during twelve rollbacks of 1,400 files, and five of those left entries under temporary names. This command finished or undid each exactly.

## What remains

- A directory that is moved back takes a tenant's late writes along.
- If a tenant takes a name while the old directory is taking over, the entry that had it stays under a staged name until the next run, and is named. So does a live entry that had to make way, and then cannot return.
- An old directory that has a stand-in, and lies inside another deleted directory, is looked for only if something else is missing.
- A file in a large subtree that is still being freed is called gone, though a later run can revive it.
