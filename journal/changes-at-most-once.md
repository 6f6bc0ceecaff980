# An operator's change is made at most once

## The problem

An independent review once saw `member replace` race with `shard drain` of the same shard. The drained shard came back,
with one replica that could never start.

Our first guess was a lost update: a proposal derived from an old membership. That was wrong. The leader accepts only
the next epoch, so every proposal is a compare-and-swap.

The fault was in the retry loop. It did not trust the leader's confirmation. It slept for 100 ms, fetched the membership,
and applied its edit again until that changed nothing. We had called this safe because each edit was idempotent, but that
holds only if nobody else writes. The order was:

1. `replace` adds a replica to shard 1, and the leader confirms it.
2. `drain` removes every replica of shard 1, the new one included.
3. `replace` looks again, misses its node, and adds it a second time. That makes a shard 1 again.

The second node has a new ID and the first one's name. Its data folder belongs to the removed node, so it cannot start.
Freezing `replace` after step 1 gave that result in 3 runs of 3.

**Why our checks missed it.** The simulator and the fault runner make their own proposals, one at a time. No test ran two
of the real commands at once, and their logic was tied to sockets.

## Options

| Option | Why not |
| --- | --- |
| A lock for operators | It needs a lease, and a command that is paused past its lease has the same race |
| Send the leader intents, such as "replace this node" | The leader would grow every command's logic, and a repeated intent still needs an ID that the log remembers |
| **Keep compare-and-swap, and track what is known of each proposal** | Chosen |

- `cluster/src/change.rs` has no I/O, so tests go through the orders one by one. A confirmed change is final. After one with
  no answer, the next membership tells whether it won. If there have been later ones too and the change is absent, it may have
  been undone, and the command says so instead of repeating it.
- That needs refusals to be definite. A deposed leader used to send a refusal whose text said "may or may not take
  effect". It now sends an answer of its own kind.
- Every edit checks again what its plan assumed. Looking for those found three more races: `grid reshape` could overwrite
  a seat that had just been passed on, `replace` could remove the old node after its successor had gone, and it waited
  ten minutes for a successor that had been removed.
- The leader refuses the nonsense whatever the command does. Shard numbers, like node IDs, are never used again, so a
  replica for a removed shard cannot be mistaken for a new shard.
