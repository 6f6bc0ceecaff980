# two-restores-share-a-folder

## How it showed

Found by reading. Two restores into one folder both found it vacant. The second began by deleting the first
one's work folder, and both then wrote checkpoints to the same paths. The same held for two `restore --data`
with different `--host` and one `--data`.

## The cause

Nothing kept a second restore out between the check and the last write.

## The fix

A restore locks the folder before it writes, and then checks again that the nodes' folders are vacant. It is
the lock that `gridlog up` takes, and it ends with the process.

## The test

`a_restore_leaves_alone_a_folder_that_another_is_at_work_in` in `crates/cli/tests/data/refusals.rs`.

## The cost

None.
