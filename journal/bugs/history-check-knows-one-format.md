# history-check-knows-one-format

**Found by** reading the code. The fixes of [lease-outlives-its-file](lease-outlives-its-file.md) and [emptied-volume-loses-its-trash](emptied-volume-loses-its-trash.md) caused it.

**How it showed.** Before `upgrade finish`, a recursive delete above a lease rightly succeeds, and `gridlog history check` called that a violation.

**Cause.** The model had only the rules of format 5.

**Fix.** The model has both, and each record has the format that its client knew. The judge begins in format 4, and lets that end at any point, but no later than a request whose client knew of format 5.
It never goes back. A history of release 0.2 has no formats, and is judged in the same way.

**Test.** `a_delete_ignores_leases_only_while_the_log_may_be_in_format_4`.

**Cost.** The judge runs each request of format 4 under both sets of rules.
