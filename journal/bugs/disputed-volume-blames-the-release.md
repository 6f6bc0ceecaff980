# disputed-volume-blames-the-release

**Found by** an independent test of the operator's tools.

**How it showed.** In a volume that an uneven restore had left in dispute, `quota_get` was `invalid` because "the cluster does not know this operation".

**Cause.** The log stores only the word `invalid`, and the client guesses the reason from the operation. It knew of disputes only for collection.

**Fix.** The message names a dispute wherever the operation shows no other cause.

**Test.** `what_only_a_dispute_can_refuse_names_it`.
