# Valid operations on a widely spread directory were called invalid

**How it showed.** Two directories with 400 partitions each, all on one shard, were joined by a rename. A rename of the
result, a `quota_set` and a `delete` of its volume were then answered `invalid`.

**Cause.** A batcher refuses a transaction whose footprint on one shard passes 32 MiB as `Invalid`. That is true of the
transaction, but the library chose its participants, and passed the refusal on as if the caller were at fault.

**Fix.** The library reports that refusal as `Overloaded` once it has added a directory's holders, or is joining a page
from several owners. A partition has parsed the operation by then. The planner merges any volume down to 480 holders,
which one shard admits, so trying again later is the right advice. The limits on holders are unchanged: lowering them
would refuse layouts that work, and would change what logged commands do.

**Test.** `a_valid_operation_with_too_many_participants_is_overloaded_and_not_invalid`.

**Cost.** None. Such an operation still fails until the planner has merged.
