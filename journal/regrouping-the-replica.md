# Regrouping the replica

## The problem

Spreading one volume over many shards means rewriting cross-partition transactions, and that work
lands in the replica. Three things were in its way.

- **The replica had three homes.** Its decisions were in `protocol/src/replica`, the code that
  carried them out was in a crate called `executor`, and the state was in `execution`. Catching up,
  checkpoints and migration each had a part in at least two of them.
- **The arrows made circles.** `message.rs` imported types from the replica, which imported
  `message.rs`. `execution` imported the read budget from the role above it. A service imported the
  whole protocol to get one trait.
- **The words were private.** Nobody who knows the field would search for "recital" or "freight".

## The cut

The line is the chosen slot. What comes before it is `protocol`, and what comes after is `replica`.

```text
machine ◀── protocol ◀── execution ◀── replica
   ▲        wire/        session/      serving/     lanes/
   │        five roles   partition/    checkpoint/  catch_up/
metadata    the learner  transaction/  migration/   runtime/
kv          host/        migration/ feed/ budget/ lane/
```

A folder in `replica` holds both sides of a feature: what the role decides, and what the executor
does for it. `execution/src/transaction/` has the lock queue, the votes, the participant's steps and
the delivery of records to the participants.

### How the host reaches the replica

The host must call a role that lives in a crate above it, and that role gives the driver jobs of a
type that the protocol must not know. None of these options was timed: they differ in what they make
the reader carry.

| Option | Why not, or why |
| --- | --- |
| Leave `Job` and `Event` in `protocol` | They name rounds, budgets, checkpoints and migration, so most of the replica's vocabulary would have stayed behind |
| Make `Context` and `Effect` generic over the job | Every function of five other roles would take a type parameter that it never uses |
| Put a `Box<dyn Any>` in the effect | An allocation for each job, and a downcast in each driver |
| Give jobs a queue of their own, drained after the effects | Jobs would change places with messages. That is harmless, but the simulator draws its delays in the order of the effects, so no seed would give the same run and the proof below would be lost |
| **A queue of their own, and an empty effect that marks each job's place** | Chosen. `Host<R>` is dispatched statically, only the replica's functions that assign jobs take the wider `ReplicaContext`, and the order is as it was |

The price is that a driver must call `Host::take_job` once for each `Effect::Replica`.

### What was left

- `checkpoint/load.rs` and `checkpoint/transplant.rs` start scoped threads of their own, so
  `runtime/` is the only place with long-lived threads, and not the only one with threads.
- The disk's part in catching up is still with the owners of the files. The journal writer answers
  a peer's questions, and the checkpointer stores the files that arrive.
- The protocol's scripted tests run the real replica role, so `protocol` has a test-only dependency
  on `replica`. A stand-in would have made the tests of reads and trimming weaker.
- The number two is still built into the formats and the service's interface: `Route::Two`,
  `Participant`, `StateMachine::commit`, two `Broadcast` records and the records of a pending
  partition. Moving code cannot gather those.

## The words

Earlier entries in this journal use the old ones.

| Old | New |
| --- | --- |
| spanning command | cross-partition transaction |
| side | participant |
| half, statement, pass | vote (`transaction::vote::Vote`, `Broadcast::TransactionVote`), abort |
| facts, conclude | read set, commit |
| span | participation |
| held command, line, holds | queued command, lock queue, backpressure |
| unsettled | undecided |
| common records, slice | broadcast records, a shard's records |
| common state | global state |
| freight, parcel | migration, chunk |
| pack and unpack a parcel, supplier, customer | export and import a chunk, source, destination |
| intake, awaited | pending imports, pending partitions |
| rescue, recital, copying | catch-up, log catch-up, state transfer |
| lender, donor, borrower | catch-up source, source, replica reader |
| order | learner |
| scribe, keeper | journal writer, checkpointer |
| compaction | checkpoint |
| image, pack, base | snapshot, bundle, manifest |
| mark | state hash |
| `may_grow` | `has_free_memory`, and since then `growth` in a `Moment` |
| allowance | budget |
| scales | partition statistics |
| glimpse, errand | operation header, prefetch request |

`may_grow` did not become `is_out_of_memory`, because the flag is encoded in snapshots and in read
sets, and turning it over would have changed their bytes.

Names that others depend on keep the old words: the files `image-N`, `pack-N` and `base`, the same
three names in a backup's `manifest.json`, `mark` and `marks` in JSON, counters such as
`halves_repeated` and `compactions`, and the log message `compacted`. Where such a name was derived
from an identifier, an attribute now spells it out. One name did change: log lines are filtered by
module, so `gridlog_executor` and `gridlog_protocol::replica` are now `gridlog_replica`.

## How we know that nothing changed

The simulator hashes every message that it carries, with its time, into a fingerprint, which
`gridlog-sim --seed N` prints. Seeds 0 to 399 gave the same fingerprints before and after the moves,
and before and after the renames. That does not cover the names above, which no message carries, so
we also compared every string literal before and after the renames. The stored backups of release
0.1 still restore.

The steps were scripts, so that they could be run again on a newer tree instead of merged. A rename
can compile and still be wrong, if two variables in one function get the same name and one hides the
other. So the script also listed every function in which that happened.
