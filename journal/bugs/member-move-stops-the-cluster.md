# member-move-stops-the-cluster

## How it showed

One acceptor of three was dead. `member move` gave a second one a new address, without a warning, and no write
succeeded afterwards.

## The cause

A node exits when its address changes, but the checks of a change counted it as running.

## The fix

The leader leaves an acceptor whose address changes out of the election quorum that the next membership must
have. One that is down already can still be moved. For the other roles and for each shard, the command refuses
without `--force` to move the last running node, unless `gridlog up` will start it again. That check is the
command's, since the leader does not hear from every role, and since such a move is right if the node already
listens at its new address.

## The test

`an_acceptor_that_the_quorum_cannot_spare_is_not_moved` and
`the_last_running_node_of_a_role_is_removed_or_sent_away_only_by_force` in
`crates/cli/tests/commands/membership.rs`.

## The cost

An acceptor that no quorum can do without, as in a grid of one, can be replaced but not moved.
