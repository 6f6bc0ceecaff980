# disputed-volume-keeps-collecting

**Found by** an independent test of the operator's tools.

**How it showed.** After an uneven restore, collection was turned on again in a disputed volume. It could then be neither turned off nor deleted.

**Cause.** A home that had never heard of the split turned it on alone. Only transactions check for a dispute.

**Fix.** From format 5, a disputed volume refuses to begin collecting. Its files may share their IDs with live ones, so it should report none dead.

**Test.** `a_disputed_volume_does_not_begin_to_collect_and_so_can_be_deleted`.
