# A widely spread directory cannot be moved far down in one rename

The wrong answer is fixed, and the limit is open. From format 7, such a rename or undelete within a volume is `invalid`, with a message that names the cause. `cross_volume` was false there, and stays between volumes.
A new error would have been unreadable to gateways of 0.4.0.

**How it shows.** A directory with 128 holders is renamed to a path 200 names deep in its own volume. The answer was `cross_volume`, and nothing changes. The same rename of a whole directory succeeds, so
the layout shows in an answer, against promise D14. The same answer comes if a split directory would end up more than 2,048 names deep, as it did at 6d81b22.

**Cause.** Each holder keeps a placeholder of about 1 KiB for every directory above the ranges that it holds, so that it can resolve paths and keep quotas by itself. A rename adds its holders times its new ancestors, in one step.
[Without a limit on that](one-rename-overruns-the-memory-limit.md), one tenant's rename took a replica to six times its memory limit and stopped every other tenant on the shard. That was the worse bug, so the limit of 16,384 stays.

**Why it is not fixed.** These ways were considered, and none was built.

| Way | Why not |
| --- | --- |
| A higher limit | The largest rename adds a million placeholders, which is 1 GiB. Smaller replicas would still have to refuse it |
| A limit that follows the replicas' memory limit, which the log has | A small volume may grow until its shard is all but full, whatever the shard's size. Only the grace of 32 MiB is then left for the other tenants, and the present limit takes half of it |
| A limit that follows their free memory | The log does not have that, since replicas report only whom they stop. They would have to report it as it changes, and each rename would have to reserve its share until it ends |
| Count only the placeholders that are really new | That helps only if the same partitions already hold something below the target's ancestors. In the case above all 25,000 are new. The pace of such renames would have to be counted anew as well |
| Answer `overloaded`, and let the planner merge the holders | They may be too large or too busy to merge. A caller would then wait for ever, where `cross_volume` makes `mv` copy |
| Let the library make several renames | Others would see the directory on its way, and a rename must be atomic |
| Let holders do without placeholders | That would fix it, but changes how every operation on a split directory finds its path and its quotas |

With the most holders that a volume keeps, which is 480, one rename can go 34 levels down. Several renames can go further.

**Tests.** `no_rename_gives_its_holders_more_placeholders_than_the_limit` has the error in each format. `a_spread_directory_can_be_moved_as_far_down_as_a_whole_one` in `metadata/tests/namespace/one_tree/limits.rs` is expected to fail.
