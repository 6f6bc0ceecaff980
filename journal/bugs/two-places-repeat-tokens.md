# two-places-repeat-tokens (open)

## How it showed

A cluster was backed up to `backups/monday/gridlog` and to `backups/tuesday/gridlog`. Both were restored, and both
restores exited 0 and chose generation 1. Their first fencing tokens were 281474976710661 and then 281474976710660.

## The cause

The records of generations lie beside a backup, so these two have a folder of records each. Each folder is an original,
and neither knows of the other.

## The fix that is left to try

The records alone cannot show this, and to demand `--generation` of every restore would only move the guess to the
operator. All that the two backups share is the cluster. So it would have to remember, in its log, where its first backup's
records are, and hand that on to clusters that are restored from it. Every later backup would name that place, and a
restore that cannot use it would ask for `--generation`. That changes the log's format, and is not built. It would not
notice a prefix of a bucket that was put back from a copy.

## The test

The case of this name in the fault suite, which is expected to fail.
