# dead-files-outlive-their-volume

**Found by** an independent test of suspected faults.

**How it showed.** A million files were deleted, collection was turned off, and the volume was deleted, made again and set to collect. The new volume listed about 900,000 of the old one's files, with their data.

**Cause.** A subtree that waits to be freed names its queue by a hash of the volume's name. Closing the queue left that tie.

**Fix.** From format 5 on, turning collection off renames those subtrees so that they belong to no queue. It is also refused as `not_empty` while the volume has dead files, such a subtree, or anything in its trash,
unless it is forced. That mends [deleted-volume-keeps-its-contents](deleted-volume-keeps-its-contents.md) too.

The forced form is a new operation, which format 4 cannot decode. So is a delete that [ends leases](lease-outlives-its-file.md). Their plain forms have the same effect there.
The client library first chose by the format in its membership. That failed in the fault case: a client that outlived `upgrade finish` still sent the plain form, and was refused. A retry cannot mend that, since a
numbered write's refusal is stored. Now a client that does not know of format 5 sends the plain form with a mark that format 4 ignores. Format 5 answers that with a redirect, which is not stored.

**Tests.** `a_subtree_that_is_still_being_freed_is_never_reported_to_a_later_volume`, `collection_stops_only_once_every_deleted_file_has_been_collected`, and the fault case `forced-writes-fail-in-an-upgrade`.

**Cost.** A client of 0.2 cannot force it, and must collect first.
