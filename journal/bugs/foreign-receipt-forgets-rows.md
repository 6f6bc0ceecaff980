# A receipt from another cluster forgot dead files that were never listed

**What happened.** A receipt named a range of rows, with a checksum of the range, the partition and the volume's name. Another cluster's volume of the same name accepted it, and forgot up to 1,000 rows in that range.
Their contents leaked. So did a restored cluster, in which rows that the original had forgotten were back inside the range.

**The fix.** A receipt has a 64-bit hash of the volume's name and of every byte of its rows. `collect_forget` hashes the rows that it finds in the range, and forgets them only if the two agree.
A row now also has the wall clock of its death, which takes 4 more bytes, so that two clusters that ran the same script differ too.

| Also considered | Why not |
| --- | --- |
| The cluster's ID in the checksum | A copy of the data folders has the same ID, and then another history |
| A random number for each queue | A restore copies it |
| A hash chain through the rows, checked at the last | It misses a row that only one of two histories has forgotten |
| A hash for each row in the receipt | It is exact for a part of a page too, but a receipt would be 11 KB of text |

**The cost.** It undoes [an earlier fix](overlapping-receipt-forgets-nothing.md). If another collector has forgotten a part of a page, the rest cannot be checked, so it is listed again and its contents are erased twice.
Collectors already had to allow for that. They cannot starve each other, since a receipt fails only where another has succeeded.

**Tests.** `a_receipt_from_another_history_forgets_nothing` and `a_receipt_forgets_no_row_that_a_restore_has_brought_back` failed before the fix.
`a_receipt_forgets_nothing_of_a_later_volume_of_the_same_name` passed already, because positions only rise.
