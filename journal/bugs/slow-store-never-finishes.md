# slow-store-never-finishes

## How it showed

A backup of 22 MB to a bucket that took 2 MB/s had sent 235 MB after two minutes, and had not ended.

## The cause

A replica holds its files for 3 s after each question. The backup asked none while it uploaded a part of 8
MiB, so the replica replaced the file that was being copied.

## The fix

During an upload the backup asks a question each second that carries no data: for a chunk at the file's end,
or for an empty range of the journal. It stops after `--timeout`, so a store that hangs cannot stop
checkpoints for good. A replica whose disk is filling up still overrules any hold.

## The test

`a_replica_holds_its_files_during_a_slow_upload` in `crates/log/backup/src/shard/tests.rs`, in simulated time. The
test beside it shows the bound.

## The cost

The replica's journal grows for as long as a slow backup lasts.
