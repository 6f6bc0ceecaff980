# volume-move-leaves-a-range-behind

## How it showed

While `gridlog volume move` waited for a copy, a range of the volume was transferred to another partition on the
old shard. The command said that the volume was on the new shard, and exited 0.

## The cause

It asked for the volume's holders only once, before the move.

## The fix

It asks again after the move, and moves whatever is elsewhere. If the volume is still not all on the shard after
three passes, it fails and advises `gridlog split --pause`. There is a limit since the planner may spread a large
volume for as long as the command gathers it.

## The test

`a_move_takes_along_a_range_that_is_transferred_meanwhile` in `crates/cli/tests/data/moves.rs`.

## The cost

One more read and one more survey for each move. A move may now fail where the planner keeps undoing it.
