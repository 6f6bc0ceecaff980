# up-ignores-volumes-on-resume

## How it showed

`gridlog up --volumes FILE` resumed a cluster that had been made with another file, or with none, and said
nothing. It did not even read the file.

## The cause

A resumed cluster was compared with every layout flag but this one.

## The fix

The placement that the file gives must be the cluster's first, or `up` refuses as it does for other flags. A file
that cannot be read is reported as such.

## The test

`a_cluster_is_not_resumed_with_other_volumes_than_it_was_made_with` in `crates/cli/tests/commands/bad_input.rs`.

## The cost

A script that repeats `--volumes` at each start must keep the file as it was, or leave the flag out.
