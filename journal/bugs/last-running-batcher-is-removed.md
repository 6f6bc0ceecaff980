# last-running-batcher-is-removed

## How it showed

Two batchers of three were down. `member remove` of the third exited 0 and said "It keeps serving when any one
node is lost". No request was served afterwards. The same held for unbatchers.

## The cause

The leader checks only the roles that it hears from, and the command counted members and not running nodes.

## The fix

Each step of a change is checked against the survey that the command has just taken. Without `--force` it
refuses to remove the last running batcher or unbatcher. The closing report names the nodes that are down, and
counts them as lost.

## The test

`the_last_running_node_of_a_role_is_removed_or_sent_away_only_by_force` and
`what_a_cluster_survives_is_reported_without_the_nodes_that_are_down` in
`crates/cli/tests/commands/membership.rs`.

## The cost

None.
