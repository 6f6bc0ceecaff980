# format-repeats-a-restore

## How it showed

An independent review of the fix of `second-restore-repeats-tokens` found it. With a configuration from `init
--restore`, `host --format` made voters of a host's acceptors, and the cluster served. That left no record beside the
backup, and looked at none. So where acceptors have hosts of their own, a cluster that had lost its disks could be
brought up again from the same backup in the same generation, with every command exiting 0.

## The cause

A second restore with one configuration is stopped only by the records of its acceptors. `restore --data` makes and
checks those, but it was not the only way to format an acceptor.

## The fix

`gridlog_node::format`, and with it `gridlog format` and `host --format`, refuses a configuration that begins from a
backup. The documents never allowed that use. An acceptor that has lost its disk is started without formatting, as before.

## The test

`formatting_is_no_way_around_the_record_of_restored_acceptors` in `crates/cli/tests/data/generations.rs`.

## The cost

A host that has only acceptors must run `restore --data` too, and so read the backup.
