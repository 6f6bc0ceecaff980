# salvage-skips-loading-replica

## How it showed

One replica had been down for a while, and then the acceptors were lost. The operator started both replicas
and ran `backup --from-replicas` as soon as they answered. The up-to-date one was still loading, so the
command copied the old one and exited 0. The restored cluster had none of 4,004,000 acknowledged names.

## The cause

Every failure to learn what a replica holds was turned into "it holds nothing". A loading replica has no log
yet, and the one with the most data loads longest. A replica that was down, damaged, diverged or a second late
with its status was dropped in the same way.

## The fix

`ReplicaStatus` says whether the replica is loading or damaged. `salvage/replicas.rs` sorts each replica into
one of three kinds: it has a log, it has nothing, or that cannot be told. It waits for a loading replica for
as long as that answers, and chooses the log only afterwards. Every replica of the log's last membership must
then be of the first two kinds, or be named with `--without`. A diverged replica is of the third kind, since
the majority that outvoted it may be wrong. The last membership is taken from all nodes that answer, including
those that are not copied.

## The test

`a_replica_that_is_loading_is_waited_for`, `a_replica_that_is_down_or_damaged_is_left_out_only_by_name` and
`a_replica_that_was_outvoted_is_left_out_only_by_name` in `crates/cli/tests/data/salvage.rs`. The tests in
`earlier_log.rs` that leave replicas down now name them.

## The cost

Two fields in `ReplicaStatus`, which is part of wire version 6. A script that takes a backup from only some
replicas must name the others.
