# audit-can-be-exhausted

**Found by** a reading of the documents.

**How it showed.** After 10,000 recursive deletes in an hour at one batcher, that client's later ones left no record. So it could hide a delete behind harmless ones.

**Cause.** The bound that keeps a tenant from filling the disk dropped whatever was beyond it.

**Fix.** Writes beyond a bound are summarized: one record for each client every 10 s, with their number, what they all begin with, and the last. A node that stops records its open summaries first.
The single paths of a flood are still not kept, since no bounded record could hold them. A watch or the trash shows those.

**Test.** `a_tenant_cannot_hide_a_delete_behind_a_flood_of_others`.

**Cost.** At most 720 more records in an hour for each flooding client at each batcher. A crash loses the summaries of its last 10 s.
