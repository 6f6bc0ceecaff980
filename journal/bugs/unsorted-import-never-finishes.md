# unsorted-import-never-finishes (open)

## How it shows

An independent review of [split-import-is-seen-half-done](split-import-is-seen-half-done.md) sent one import of 16,000 files from the Python client, on a busy machine.

| Volume | Order | Outcome |
| --- | --- | --- |
| Whole | Alternating between `a…` and `x…` | All created, in 0.05 s |
| Split at `m` | Sorted | All created, in 0.1 s |
| Split at `m` | Alternating | `session_expired` after 8 s, three times in a row. About 3,000 files existed after the first attempt, and hardly more after the third |

The cluster splits volumes unasked, so a loader that works can stop working. That breaks promise D14. Nothing is lost, and the error truly says that a first part may have been imported.

## The cause

An import stops at its first error, and must create nothing after it. So each run of entries with one owner waits for the run before it. A new attempt takes the same steps
to skip what exists, and a gateway gives a call at most 10 s.

## What was considered

- **Sending each owner all its entries at once,** in the library or by sorting in Go and Python, creates entries that come after the one at which the import stops. Callers find that entry by
  `created + skipped`, so it would be a wrong answer where there is none now. `gridlog import` does it through `group_by_owner`, since it promises no order.
- **A longer limit in the gateway** breaks its promises on memory and on stopping within 11 s, and the callers' own default is 10 s too.
- **One logged read that skips the entries which exist** would let each attempt get further, but the first few would still fail. It needs a new query, and was not built.

The design that is left for `split-import-is-seen-half-done` would fix this too, since its owners prepare their entries at the same time.

## The test

`sending_an_import_again_gets_past_the_entries_that_exist_within_a_gateways_time` in `crates/client/tests/routing/imports.rs`, which is expected to fail.
