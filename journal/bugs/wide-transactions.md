# Wide transactions took a replica to several times its memory

**How it showed.** Sixteen tenants sent transactions of 255 KiB that named 120 partitions, through two batchers. With a limit of
64 MiB a replica took 863 to 1,555 MiB, and as much again at each restart.

**Cause.** Every participant copied the command. A lock queue's limit is for one partition, and a batcher's is for one tenant
at that batcher, so nothing bounded the sum on a shard.

**Fix.** Each shard keeps a ledger of its large undecided transactions in the global state (`transaction/footprints.rs`), and
refuses one that does not fit before any participant stores it. A limit on the rate would not do: transactions pile up for as long as their
votes are missing. Only participants know when a transaction has committed, so the first one then logs an abort, which frees the room. If that is lost,
the ledger submits another after a second. The two shards of a move keep the same pool for the partitions that they share, and so decide alike.

Four other ways to the same end were closed with it:

- A lane's participants share the command.
- What they share counts once in the size of the state. Otherwise one transaction made the shard seem full, and stopped other tenants.
- A partition that existed only for a transaction is freed when that ends, and not at the next sweep.
- A move's backlog is checked against its limit after each copy of a record, and not only after each slot.

**Tests.** `crates/log/execution/tests/lanes/footprints.rs`, and the case `wide-transactions`.

**Cost.** A large transaction takes one more small record, after its answer. A shard runs the very largest one at a time. The global state
has a new form. One of format 2 still decodes, and a journal of format 2 is replayed without the limit (`Rules::Format2`).

**Not in the ledger at first** were [small transactions](small-requests-overrun-the-memory-limit.md) and [votes](burst-of-votes-overruns-the-memory-limit.md).
