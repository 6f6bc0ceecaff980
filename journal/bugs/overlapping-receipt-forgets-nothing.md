# A receipt forgot nothing once its last entry had gone

**What happened.** Two collectors had pages that overlapped, and one forgot the end of the other's page. The other's `collect_forget` then succeeded and forgot nothing, so its files were listed again.
Nothing leaked, since the next receipt did forget them. The independent check of promises found it.

**The cause.** A receipt counted only if its last row was still queued. That was the guard against a receipt from another volume.

**The fix.** A receipt has a checksum of its volume, its partition and its range. If that matches, whatever is left of the range is forgotten.

**Tests.** `a_receipt_forgets_the_rest_of_a_page_whose_end_another_collector_has_forgotten` and `a_receipt_is_good_only_for_its_own_volume_and_queue`.

**Undone.** That fix [could forget rows that were never listed](foreign-receipt-forgets-rows.md).
