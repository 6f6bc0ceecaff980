# unlocated-lease-hides-its-end

**Found** while testing the fix of [unrelated-delete-hides-a-broken-lease](unrelated-delete-hides-a-broken-lease.md), of which it is the remainder.

**How it shows.** A lease counts as below every recursive delete of its client while its path is unknown. If another client breaks it during such a delete, it shows as lost, but releasing it reports nothing.

**Cause.** A renewal names a path only after a search. So the path stays unknown through a gateway of 0.2.0, for a path of over 4,096 bytes, and after another client has undone the holder's rename before a renewal.
It is also unknown for one renewal whose answer was lost, and while the holder's own rename is in flight or in doubt.

**Options.** The gateway could name the request's own path when there was no search. But a stored answer needs no search either, and that path would then be wrong.
The client could report every such end as a loss, but would then do so for files that it has deleted itself. A delete whose answer names the leases that it ended would close the gap.

**Fix.** The clients no longer guess. They put an end down to their own recursive delete only if they knew the path when that began, and otherwise report the loss.
In a trial of the Python change, hidden ends fell from 24 of 36 to 0 of 36. The Rust client keeps no leases, and so makes no such guess.

**Test.** `unrelated-delete-hides-a-broken-lease DEEP=1`, in both languages.

**Cost.** A client that really deletes its own file, without knowing where it was, is told that the lease ended.
One end stays hidden: another client moves the file and breaks the lease just after the renewal that precedes the delete. The holder was then already deleting the file's directory, with `held` false.

## The last hidden end

An independent test showed that end in 10 rounds of 10, with a round trip of 200 ms.

A delete whose answer names the leases that it ended would need a new answer for `txn` steps too, and `break_leases` sends no tokens to name. So the delete has a guard instead.
From format 7, it may **expect** leases, and gives `lease_lost` unless they all live below its path. The Go and Python clients expect each lease whose path they know. If one has gone, they renew, which reports the loss, and delete again.
The fourth attempt expects none, and then every end counts as a loss.

**Tests.** The fault case of this name, in both languages and with `break_leases`, and `a_recursive_delete_needs_the_leases_that_it_expects_to_live_below_it`.

**Cost.** A delete that breaks leases now reads those below it, if its client holds one. The gap stays until `upgrade finish`.
