# memory-limit-misses-control-groups

**How it showed.** Under a limit of 1 GiB on a parent slice, or in version 1 of control groups, a replica allowed itself 88 GiB. Under a default limit of 64 MiB, the feed took 256 MiB and an empty volume answered `no_space`.

**Cause.** Only `memory.max` of the process's own group was read, and the feed's share came from the configured limit, not the chosen one. Clients' buffers and a gateway's calls had fixed budgets of 512 MiB and 2 GiB.

**Fix.** `memory_in_force` takes the least limit of all groups above the process, in both versions, wherever they are mounted. The feed, clients' buffers and a gateway's pool all derive from it.

**Options.** A `memory_limit_mib` above that memory gets a warning and is not lowered, since it is the operator's word, and the machine may have swap.

**What remains.** In version 2, a container cannot see a limit above its own group. The 128 MiB of each role but the replica is fixed.

**Test.** The tests in `cluster/src/control_groups.rs`, `cluster/src/memory.rs`, `node/src/start.rs` and `gateway/src/budget.rs`. They use stand-in files, not the kernel's.

**Cost.** A gateway with under 8 GiB, or a batcher with under 4 GiB, refuses an overload sooner.
