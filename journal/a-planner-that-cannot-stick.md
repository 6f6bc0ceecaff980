# A planner that cannot stick

Seven bugs left the planner at rest, or failing, beside a tenant that got `no_space` or `overloaded`. They had four causes.

| Cause | Bugs | Now |
| --- | --- | --- |
| Work was chosen in a fixed order, or only when nothing else was going on | `refused-cut-blocks-all-merges`, `merges-starve-evening-out`, `seventeenth-volume-is-never-merged` | Whatever has waited longest goes first, and jobs under way are counted and not waited for |
| A limit stopped the remedy just when it was needed | `full-volume-never-spreads`, `large-renames-fail-for-good`, `holder-cap-stops-spreading` | The planner has rows and holders in reserve, and a merge within a shard needs no room |
| The planner chose a destination that did not exist | `pinned-shard-stops-all-spreading` | One type, `Holders`, says where a piece can go, and every decision asks it |
| A failure changed nothing in the next plan | All of those that failed again and again | A move that has failed is tried again only after its alternatives |

The limit for renames stays at 32,768 rows, and the planner's reserve lies above it. Stopping renames at three quarters of the table
would have served too, but would have refused renames that the documents allow.

## Why moves come to an end

Each rule that adds to a shard stops short of the rule that would take the same bytes away. Cuts are undone only up to 60% of the
limit, above which parts are evened out. What renames leave is merged up to 75%, and any volume may be moved only above 80%. The exception is a volume with thousands of
split directories, [whose merges may cause that relief](bugs/crowded-shard-keeps-a-directory-in-its-volume.md).

## The test over random layouts

`crates/services/files/planner/tests/planner/at_rest.rs` runs the real planner against real partitions and the real rule for stopping volumes,
with limits scaled down. A layout has up to five shards of equal or unequal limits, up to 24 volumes, boundaries and renames at random,
and often more holders than the cap. Some have a shard with only pinned volumes, partitions whose transfers always fail, volumes
that always need a merge, or lost answers. Tenants add files, and the first planner is stopped at a random moment.

It demands that no tenant waits for space for long while a shard has room, that the planner then stops, and that the true state
has nothing to mend. It has no load, so cuts and moves for load are left to the tests of single decisions.

It found these faults in the first version of the new rules.

- A job that always failed made a sound volume move back and forth, because its bytes were counted as if they had moved.
- A partition whose cut always failed used up the volume's spare holders in every plan, so another was never cut.
- A failure was charged to a shard, so the same broken partition on it was chosen again.
- A piece that was larger than its estimate passed for ever between two partitions of a volume at the cap.
- A merge that always failed kept the parts beside it from being merged.
- The home partition, which knows every split directory, counted as a source of each, so merges within another shard seemed to need room.
- Small ranges were offered to a stopped shard for ever.

One more was found by reading. A job that succeeded without moving anything was planned again at once, and counted as the relief of
its shard. Entries that a rename has taken beyond the reach of any path have that effect, so one tenant could keep a shard full. Such a
job is now put off as a failure is. `entries_that_no_path_reaches_keep_no_other_volume_on_a_full_shard` tests it.

Later runs of thousands of further layouts found these, each in about one of several thousand:
[partitions that delay a relief](bugs/failing-partitions-delay-relief.md), [a relief that passes between two shards](bugs/relief-passes-between-two-shards.md),
[a volume that misses every turn to merge](bugs/failing-moves-miss-every-merge.md), and [a cut that keeps the last spare holder](bugs/failing-cut-keeps-the-last-holder.md).
