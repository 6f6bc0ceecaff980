# up-deletes-a-cluster-that-has-run

## How it showed

An operator edited a copy of the configuration under the name `cluster.toml.new`, and moved the old file
aside. `gridlog up` then deleted all 14 nodes' folders.

## The cause

That was also the name of the draft that `up` writes while it formats, and `up` took the name as proof that no
node had ever run.

## The fix

`up` makes a new cluster inside `.formatting`, and moves it out once it is complete. No node is started in
that folder, and it is the only one that `up` deletes. So the safety does not depend on recognising a used
folder. If the move is cut short, the next `up` finishes it, and a rename replaces no folder that has files in
it.

The other places that delete folders were checked. A restore deletes only `.restoring` (see
`two-restores-share-a-folder`). `demo`, `chaos` and the drills delete only the temporary folders that they
have made.

## The test

`up_deletes_no_folder_of_a_cluster_whatever_its_configuration_is_called` in
`crates/cli/tests/commands/bad_input.rs`. Two tests beside it cut the format short before and during the move.

## The cost

A folder that an earlier release left half formatted is refused, and must be emptied by hand.
