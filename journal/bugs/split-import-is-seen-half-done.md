# Others saw the first part of an import into a split volume

This fix serves every import that a transaction can hold. The others [are now refused](widest-import-goes-in-steps.md).

**How it showed.** In a whole volume, a listing shows all of an import's entries or none. In a split volume it could show any first part of them. Promise D14 says that
splits show in no answer, and the cluster splits volumes unasked. The split also showed in other ways. A watch gave several changes for one import, another client could delete a directory
between two of its entries, and a backup could have part of it.

**Cause.** The client library sent such an import in steps, one for each run of entries with the same owner. Each step was a command.

**Fix.** The library marks every import as *atomic*. A partition of a split volume first tries such an import without changing anything. If it owns all the entries and has the escrow, it runs the import.
Otherwise it answers with a redirect, and the import becomes one transaction of the home partition and the owners.

1. Each participant locks the whole volume. So none has room reserved in it, and the home partition grants none to others.
2. Each owner votes with one bit for each of its entries, which says whether it would create that entry, and with the error at which it would stop. It can tell by itself, since
   a new directory is not split, and so has the same owner as all that goes into it.
3. The home partition puts the votes in the entries' order, adds up how much each split directory grows, and grants that room. Its vote says where the import ends. The log paces that growth, as it does for a large rename.
4. At the commit point each owner creates its entries up to there.

If a directory has no room left to grant, the home partition recalls the escrow and counts. A single write is refused on such a count, and is ordered at the count's position. An import that has created something cannot be,
since its entries appear at the commit point, and another holder might free room in between. So that import is sent again with all the directory's holders, whose locks keep the count true.

A stale cache costs one more attempt, because the home partition answers with the true owners. An owner of all the entries also gets escrow for later, so `gridlog import` seldom needs a transaction.

Imports without the mark run as before, since older journals and backups have them.

**Tests.**

- The case of this name in the fault suite, and `others_see_all_of_a_large_import_in_no_order_or_none_of_it`, with real processes.
- `metadata/tests/namespace/one_tree/imports.rs` compares random imports with an unsplit tree, overlaps them with other transactions, sends them to any partitions, and forges their votes.
- The simulator and the model test of split trees now demand that an import runs in one step.
- The planted bug `import-stops-on-an-old-count`.

**What the first version broke.** Every participant parsed and looked up all the entries, twice. An independent review sent 16,000 entries to 100 owners on one shard of a very busy machine. That held up
another volume's writes for 377 ms and its own volume's for 793 ms, and with eight such loaders for over a second. A participant now steps over the entries of others, and only the home partition validates them all.
That cut the lanes' processor time for such an import from about 100 ms each to between 10 and 35 ms. In two runs of the review's test on that machine, the other volume then waited at most 127 ms in one, and 806 ms in the other, which ran beside
more tests. `an_owner_does_not_examine_the_entries_of_others_and_the_home_partition_validates_all` guards it.

**Cost.** A batcher paces each tenant's [wide transactions](wide-transactions.md) at 16 MiB a second, and counts a command once for each participant on a shard. So it admits about six full batches a second if each has 10 owners on one shard, and less than one if each has 100.
Loaders that send more wait, and at their deadline are told `overloaded`. Of eight that each sent a sorted batch for 100 owners at once, four were refused after 10 s, and so were five of 16 with 32 owners. In steps all had finished.
Going on in steps then would bring the wrong answer back whenever the cluster is busy, so they are refused. A batch for one owner is not paced, and neither is one for the home partition and one other.

A migration by `gridlog import` is no slower. Release builds with the first version of the fix and without it ran alternately, three times each, on a very busy machine. A tree of five million files took 3.2 to 4.2 s with the fix, and 3.9 s in the one run without it that reported a time.
Two million files in no order, for a directory with 16 owners, took 7.6 to 9.5 s with the fix. Without it they took 61 s once, and twice the command failed with a timeout.

An import that needs a transaction takes three trips through the log. For two of them it holds up the volume's other writes in its participants, among them all numbered writes, which pass through the home partition.
If an owner's shard hangs, each attempt does so for a second. An import no longer makes its first entries while the owner of later ones is down, and one that stops at a full quota after creating something needs every holder's shard.
The widest transactions wait while their partitions move between shards, and a volume that an uneven backup has left disputed refuses every transaction, and so these imports too.
In a split volume, an import for one owner looks each name up twice. `Op::Import` may be followed by one more flag, and `Reply` and the votes' facts have new last variants.

**An independent attack** found no wrong answer. It sent the same 2,054 random numbered imports to whole and to split volumes through a gateway, with changing quotas, deletes, duplicates, missing parents and missing volumes.
Meanwhile it made 2,672 calls of `gridlog split`, and killed 18 replicas, leaders and batchers. Every answer and every final tree was the same in both, and every repeat of an earlier import got its first answer.
The three original reproductions passed too. Listings showed 0 or 400 of 400 entries, and 380 imports into a volume that had just been deleted all failed as `not_found`.
