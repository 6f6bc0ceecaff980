# split-import-is-seen-half-done (open)

## How it shows

In a volume that is not split, one `import` is one command, and a listing shows all its entries or none. In a split volume a
listing can show any first part of them. The documents admit that. But promise D14 says that splits show in no answer, and the
cluster splits volumes unasked, so it is a bug.

Nothing is lost or done twice. Each state that others see is one that an import which stopped there would leave, as D16 allows.

## The cause

The client library sends such an import in steps, one for each run of entries that have the same owner. Each step is a command.

## What was promised

No document of 6d81b22 calls an import atomic, in any volume. Three say that it is not: the pages on the client library and on the
namespace for a split volume, and the page on the gateway for every volume. The namespace defines an import as its entries "in order, each
as a `create` or `mkdir`", and every listing shows a state that those writes lead to. So no answer is wrong by that definition, and B3 holds.

What is broken is D14. An import into a whole volume waits for every transaction there, and then runs in one step. So a client that
sees half of one learns that the volume is split.

## What else the steps show

An independent review attacked the claim that no answer is wrong. It holds for listings, counts and quotas, which the simulator and the model test of split trees check entry by entry.
It did not hold for sessions: the steps went on after their caller's session was closed. That is [import-outlives-its-session](import-outlives-its-session.md), and is fixed.

The split still shows in these ways. Each answer is true of what happened, but none could come from a whole volume.

- A watch gives one `import` change for each step that creates something. Their counts add up to the import's.
- A repeat under the same identity gets `session_expired`, and not the first answer. A last step could store the total at the home partition. That would cost every such import a trip, and
  would not help a repeat that comes sooner, or after its gateway has died, so it was not built.
- Another client may delete or rename a directory between two steps. The import then stops with `not_found`, even at a directory that it has made itself.
- A backup, or an import that ends in doubt, may have any first part of the entries.
- Entries in no order take so many steps that they [may never finish](unsorted-import-never-finishes.md).

## Why one transaction does not fix it

This design was worked out, and not built. The import locks its volume at the home partition and at the owners of its entries. Each owner
tries its entries on a copy, and votes which of them it would create and where it would stop. The home partition works out from those votes how
much each split directory grows, and grants that room. All commit at that vote. It fails in two places.

- **A valid import can be too large for a transaction.** Every participant counts the whole command, and a shard allows 32 MiB. So a full
  batch of 256 KiB may have about 120 owners on one shard, and may reach 32 shards. A volume may have 480 holders, on any number of shards.
- **Stopping at a quota needs every holder.** A single write is refused on the strength of a count, and is ordered at that count's position. An
  import creates its first entries at the commit point, which is later. If another holder deletes a file in between, no order explains the
  answer, and that would be a wrong answer where there is none now. So an import that meets a quota must lock all the holders, however few
  of them own its entries. With 480 on one shard it may have 38 KiB.

Such imports work now. They would have to be refused for good, and the split would show in that. Or they would go on in steps, and the bug would
remain. Raising the limits would reopen [wide-transactions](wide-transactions.md).

A transaction would still serve the imports that are small and meet no quota. That narrows the bug without closing it, and puts a second kind of import into the replicas.

Locking the volume for all the steps hides nothing, since reads never wait for a lock (D11), and no lock may be held for over a second.

Running imports in steps in whole volumes too would hide the split, but only by giving up what whole volumes have.

What is left to try is for each owner to keep its own entries hidden until one small transaction reveals them all. That needs a new kind of
replicated state, with its own checkpoints, expiry and memory limit. Hidden entries must also follow a range that is transferred, hold their names against other writes or lose them, and
count against quotas only from the moment that they are revealed. Nothing shows that to be impossible. It has not been built or tried.

## The test

The case of this name in the fault suite, which is expected to fail.
