# altered-memory-passes-verify

**How it showed.** One bit of a name was changed in a running replica, through `/proc/PID/mem`. The replica then listed a name that nobody had made, for as long as it ran, and `gridlog verify` passed.
Its next checkpoint replaced the good snapshot with one that could not be loaded, so a shard with one replica did not survive its next restart.

**Cause.** A state hash is made of running sums. A command adds the hash of what it writes and takes off the hash of what it replaces, and nothing read the other entries again.
So the hashes compared what the replicas had been told, and not what they held.

**Fix.** An *audit* adds a partition's sums up again from a copy-on-write clone of its contents. If the replicas' hashes agree and each passes an audit, they hold the same.

- It covers the stored results, the change feed's recorded changes, which now have a checksum, and the state machine, through the new method `StateMachine::audit`.
  For the namespace that is every name, record, limit and route, and what is derived from them: each entry must be found by its name, and each directory's usage must be the sum of its entries.
  Encoding and decoding a partition, as the [older test of memory](bad-source.md) does, cannot serve, since it takes two more copies and does not see what is derived.
- `gridlog verify` has each serving replica audit all of its state. It fails if one finds a fault or does not finish.
- A partition is audited before it is written to a checkpoint or sent to another shard, so altered state replaces no good file.
- The checkpointer audits a little whenever it has nothing to write, at four times the pace of the [scrubber](damage-goes-unnoticed.md).

A replica that fails an audit stops answering and voting, and loads its own disk. It first deletes the state hash that it had recorded there, which a command on the altered entry may have spoiled.
No verdict is kept and no peer is accused. But a bug that made sound state fail its audit would make every replica of the shard reload again and again, and write no checkpoint.
So the simulator fails a seed in which any audit fails, and the namespace's check of invariants includes an audit.

**Tests.** The fault suite's `altered-memory-passes-verify` alters a real process: with `verify`, without it, with a checkpoint and a restart, and with a write to the altered entry.
Replica's `altered.rs` tests each place where an audit is made, and the store's `any_bit_that_changes_in_a_record_is_found_though_the_digest_stays` tests what one finds.

**Cost.** With 3 million files in one partition (165 MiB), an audit took 0.17 to 0.21 s of one core. The checkpointer of that idle replica, which also scrubs the disk, took 2.4% of a core.
A checkpoint or a move takes that much longer for what it writes, and a full audit holds up the replica's checkpoints while it runs. `gridlog verify` now needs an administrator's certificate,
since a sidecar's key must not be able to keep replicas busy. It also fails while a replica's checkpointer is stuck on a hung disk. The wire protocol has one more order and its answer.

## What remains

`altered-memory-is-read-before-its-audit` is [a limit of the fault model](../limits-of-the-fault-model.md), and metadata's `a_pointer_to_the_wrong_sound_chunk_gives_no_wrong_answer` shows it.

**Checked when used,** so that no answer relies on a changed bit: [names and attributes](altered-entry-is-answered.md), [directories, branches and routes](altered-directory-is-answered.md),
[stored results and recorded changes](altered-result-is-repeated.md), [sessions, quota counts and the shard's partitions](altered-session-is-believed.md), [streams, keys, leases, locks, backlogs, unconfirmed records, topics and the numbers of partitions](altered-memory-is-read-before-its-audit.md), and [a transaction's command, logged votes and reserved room](altered-transaction-is-saved.md).

**Checked only by an audit.** A replica can give wrong answers between the change and the audit. If one of them is a vote or a message, it is logged, and takes effect on every replica. No checkpoint keeps the bit itself.

- Audited with the partition: each transaction's reservations, and the partition's counters and history of spread volumes.
  An idle replica begins such an audit every 10 s, and takes about a minute for each GiB.
- Checked with each state hash, at least twice a second: the rest of the placement, watches, memory reports and limiters.
- Audited only [by checkpoints and `gridlog verify`](altered-snapshot-replaces-the-good-file.md): the queue of sessions' expiries, and each tenant's count of sessions.

**Not checked.** The state hashes find a change here once it alters the state, if the shard has a second replica. A checkpoint can keep its effect.

- Pointers and lengths inside vectors, maps and the table of directories. A change to one usually ends the process.
- Indexes: a lock queue's owners, waiters, numbers and shares, the keys of reserved totals, and the keys of a directory's split children when all are walked.
- A partition's slots, its counts of bytes and its free list, and the list of a replica's files.
- Buffers, and messages on their way.
- A global counter that changes in the middle of a run of slots, and two changes that cancel in a sum.
- The contents of a state machine that does not implement `audit`.

No program on one machine can close that gap. More checks would narrow it further, but a bit can still change after the last check, in the answer or in the code that checks it.
Only ECC memory, or clients that compare the answers of several replicas, can do more.
