# exchange-is-judged-for-space-first

**Found by** a check of recorded histories.

**How it showed.** In a volume that was out of memory, an exchange into a full quota gave `no_space` or `quota_exceeded` by the order of its paths, if one was a split directory.

**Cause.** When a leg lacks memory, `Compound::judge` plans again as if there were room, to find a quota's refusal. It turned whatever else that plan said into `no_space`, even a redirect for the other leg's holders.

**Fix.** From format 7, the second plan's redirects, waits and errors pass, as the first one's do.

**Tests.** `one_tree/full_shards.rs` compares a whole volume with five split ones, out of memory and beside a full quota, for six kinds of write and every pair of eight paths. It shows the difference in format 6.

## Smaller wrong answers

An independent test against a model of the manual saw each of these once.

| Request | Was | Is |
| --- | --- | --- |
| An exchange of a volume with itself | Succeeded | `cross_volume`, from format 7 |
| A write that follows a lease to a path of over 32 KiB | Blamed the client's release, or a link | Names the path's length |
| A `txn` without steps | "That is not a path" | Names the number of steps |
| `gridlog split` of a range with a large directory over 128 names deep | "The directory kept changing" | Names the size and the depth |
| A `check` for an absent path below a file | `not_a_directory`, where the manual said `exists` | The same. Nothing exists there, so the manual was wrong |
