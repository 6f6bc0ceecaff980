# No boundary after the longest name

To move one entry alone, the planner ended its range at the entry's name with the byte 1 appended. A boundary may have only 255 bytes, so that transfer was refused as invalid for a name of 255 bytes.
It did so for a child that is too large for one transfer and too deep to split. The move failed, and nothing was lost.

We found it when hot directories began to move in the same way. `successor` now raises the last character of such a name, for both.
`a_hot_directory_moves_without_its_neighbours_and_is_not_merged_back` failed without that.
