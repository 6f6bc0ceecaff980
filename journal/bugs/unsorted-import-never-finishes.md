# An import whose entries were in no order never finished

**How it showed.** An independent review sent one import of 16,000 files from the Python client, on a busy machine.

| Volume | Order | Outcome |
| --- | --- | --- |
| Whole | Alternating between `a…` and `x…` | All created, in 0.05 s |
| Split at `m` | Sorted | All created, in 0.1 s |
| Split at `m` | Alternating | `session_expired` after 8 s, three times in a row. About 3,000 files existed after the first attempt, and hardly more after the third |

The cluster splits volumes unasked, so a loader that worked could stop working. That broke promise D14.

**Cause.** An import stops at its first error, and must create nothing after it. So each run of entries with one owner waited for the run before it. A new attempt took the same steps
to skip what existed, and a gateway gives a call at most 10 s.

**Fix.** An import is now [one transaction](split-import-is-seen-half-done.md), in which all the owners try their entries at once. One that is [too large for that](widest-import-goes-in-steps.md) went in transactions of up to 31 owners each, and is now [refused](widest-import-is-refused.md).

Through a gateway on a very busy machine, 16,000 entries in no order then took about 0.1 s for 2 owners, 0.8 to 1.9 s for 100, and 7.4 to 8.5 s for 470, which was in steps.

**Tests.** `others_see_all_of_a_large_import_in_no_order_or_none_of_it` with real processes, and `an_import_in_no_order_takes_one_transaction` in `crates/client/tests/routing/imports.rs`.

**Cost.** That of the transaction.
