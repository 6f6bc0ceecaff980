# collect-forget-forgets-nothing

This bug stays open. [One page](overlapping-receipt-forgets-nothing.md) says how it was found and fixed, and [another](foreign-receipt-forgets-rows.md) why that fix was undone.

A receipt has one hash of its whole page, so the rest of a page cannot be checked. Nothing is lost or leaked: the rest is listed again.

| Also considered | Why not |
| --- | --- |
| An error while rows of the range are left | The manual of 0.2.0 lets several collectors run at once, and they expect none |
| The queue keeps the hash of each forgotten page, and goes on from it | It serves only a page whose start has gone, and adds stored state |

The fault case of this name shows it.
