# neighbour-trims-a-quiet-feed

**Found by** an independent test of tenants.

**How it showed.** Two volumes had one home partition. The busy one pushed the quiet one's only change out of the feed, and its watch got `trimmed`.

**Cause.** The feed kept and shared its memory by topic, and a volume's topic is its home.

**Fix.** From format 5, a topic's changes are kept by *subtopic*, which for files is 32 more bits of the volume's name. Each subtopic has its own share, and a watcher reads only its own
and subtopic zero. That one has the changes from before format 5, and the renames between two volumes of one home.

`ChangeFeed` has two new methods with defaults, since only the state machine can tell its tenants apart. Wider topics would have changed every question and watch, which clients of 0.2.0 send.
A list that has lost all its changes must still say so. Volumes come and go, so a topic keeps 16 such lists apart, and merges the older ones.

**Test.** The fault case of this name, `a_busy_subtopic_evicts_nothing_of_a_quiet_one_in_the_same_topic`, and the tests in `feed/topics.rs`.

**Cost.** A recorded command is decoded once more. A volume is still recorded while a neighbour in its home is watched.
