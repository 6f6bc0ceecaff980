# second-restore-repeats-tokens

## How it showed

A second restore exited 0, and gave out fencing tokens and IDs no higher than the first one's, in three ways.
A host that could only read the backups repeated its `restore --data`. A configuration from an earlier `init
--restore` was used after a later restore had served. A backup was fetched from an archive before each
restore.

## The cause

Failures to list or write the records of generations were ignored, and so was finding that a record existed.
`restore --data` never looked for a later generation. Missing or stale records looked just like those of a
backup that had never been restored.

## The fix

Each record says where it was written, and counts only there. For a folder that includes its time of creation,
which tells it from a copy that is put back at the same path. `backup` leaves such a record for each backup. A
restore that does not find it demands `--generation N`. With one record for all backups, the next backup would
have vouched for a folder that had been lost and made again.

`restore --data` refuses if a later generation is recorded. On a host with an acceptor it also refuses unless
it finds the record that `init --restore` made for this very configuration, and can add its own.
`--unrecorded` is the operator's word in place of those. Of two restores that race, only the one that creates
the record goes on.

`two-places-repeat-tokens`, `format-repeats-a-restore` and `records-put-back-repeat-tokens` were further ways, and are
fixed.

## The test

In `crates/cli/tests/data/generations.rs`: `a_configuration_is_not_restored_after_a_later_restore`,
`a_host_that_cannot_record_its_acceptors_is_restored_only_on_the_operators_word` and
`records_that_were_copied_or_lost_vouch_for_nothing`. The tests that restore copies of the samples now give a
generation.

## The cost

A backup that was moved, or made by an earlier release, needs `--generation`. A host that may only read, or
has its own copy, needs `--unrecorded`. Each backup leaves one small object beside it.
`gridlog_backup::restore` takes one more argument.
