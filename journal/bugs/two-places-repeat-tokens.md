# two-places-repeat-tokens

This bug is open.

## How it showed

One cluster is backed up to `near/monday` and to `far/monday`, and each is restored. Both restores choose
generation 1 and exit 0, so the two clusters give out the same IDs and fencing tokens. The same follows if the
records are deleted and the cluster is backed up again, or if their file system is rolled back to a snapshot.

## The cause

Each place has its own records, which are true but know nothing of the other's.

## What a fix can and cannot do

No check of the records can close it. Suppose that `far` is out of reach while `near` is written and restored,
which is the point of a second place. Then `far` holds the same bytes whether or not that restore happened. A
restore that goes by those bytes does the same in both cases: it repeats the generation, or it asks for one even
in the ordinary case of one place and one restore. A clock cannot choose among 32 generations either.

One narrowing is left to try. The cluster could remember in its log where it has been backed up. Every backup
but those of the first place would then ask for `--generation`, or consult the first place's records. That
needs a new kind of record in the log, which a backup from replicas could not write. It would still miss a
restore from the first place that follows one from the second.

## The test

`restores_from_two_places_share_no_generation` in `crates/cli/tests/data/generations.rs`, which is expected to
fail.
