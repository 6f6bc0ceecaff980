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

What is broken is only D14. An import into a whole volume waits for every transaction there, and then runs in one step. So a client that
sees half of one learns that the volume is split.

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

Running imports in steps in whole volumes too would hide the split, but only by giving up what whole volumes have.

What is left to try is for each owner to keep its own entries hidden until one small transaction reveals them all. That needs a new kind of
replicated state, with its own checkpoints, expiry and memory limit.

## The test

The case of this name in the fault suite, which is expected to fail.
