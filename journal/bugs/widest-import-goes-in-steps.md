# An import that was too large for a transaction went in steps

This was what was left of [split-import-is-seen-half-done](split-import-is-seen-half-done.md) and [repeated-import-loses-its-answer](repeated-import-loses-its-answer.md).

**How it showed.** An import of 250 KiB had entries for 150 partitions on one shard. Others saw its first part before the rest, and a watch gave several changes for it, against promise D14.
A repeat under its identity got `session_expired` and not the first answer, against D9 and D45. Nothing was lost or done twice.

**Cause.** Every participant keeps a transaction's whole command, and after a restart they do not share it. So a batcher [refuses a transaction that would take too much](wide-transactions.md). The library then sent the entries in order,
in transactions of up to 31 owners. Only the first step had the caller's number, so the home partition did not have the total.

**Fix.** The library no longer takes steps. Such an import fails as `ImportTooWide`, and changes nothing. Scripts and gateways see `overloaded`, as they do for a rename with too many holders.
It is not `invalid`, since [that is an answer about the request](wide-rename-is-called-invalid.md), and a whole volume would take this one.

A numbered import needs more. The home partition does not store a redirect, so a late copy of a redirected attempt could run once the ranges have moved, and so could another call with that identity.
So the library first *withdraws* the import, by sending an empty one to the home partition under the same number. Only one command runs under a number, and every call gets its stored answer.

| What has run under the number | The stored answer | Every call is told |
| --- | --- | --- |
| The import, by an earlier or a concurrent call | It passed an entry, or stopped at an error | That answer |
| The empty import | It passed no entry and did not stop, which no import with entries does | `ImportTooWide` |
| Either, while the volume did not exist | `not_found` | `not_found` |

A repeat that a batcher refuses asks the home partition alone, so it gets the first answer even if the volume has spread since. If the withdrawal gets no answer, the call fails as `unknown`. So does a call that has left a silent batcher, which may have admitted it.

`gridlog import` and the benchmark's loader promise no atomicity. They send each owner its own entries, so only missing or stale routes make a batch too wide. They then halve it, and group each half by the routes that the attempt has fetched.

No format or protocol has changed. Replicas still carry out an import's steps, because journals and backups of `766c1b1c` have them. A repeat that finds the stored reply to such a first step fails as `session_expired`, as it did before the upgrade.

**Tests.**

- With real processes, in `crates/cli/tests/data/routing.rs`: `others_see_all_of_an_import_for_very_many_owners_or_none_of_it`, `a_repeat_of_a_numbered_import_for_very_many_owners_gets_the_first_answer`,
  `a_numbered_import_that_was_refused_never_runs_though_a_later_call_would_fit`, `a_numbered_import_is_not_refused_if_another_call_runs_it_before_it_is_withdrawn` and `the_import_command_divides_a_batch_that_has_too_many_owners`.
- `crates/client/tests/routing/imports.rs` has each reply that a withdrawal or a repeat can get.
- The simulator and the model test of split trees now demand in every run that an import runs whole and once. A quarter of their runs lower the library's limit. An import that any caller is told is too wide must never run.
- The planted bugs `refused-import-keeps-its-number` and `withdrawn-import-succeeds`.

The tests of steps went with the steps.

**Cost.** An import that used to succeed in steps is now refused, until its caller divides it. That is the open bug [widest-import-is-refused](widest-import-is-refused.md). It is the lesser one, since nobody gets a wrong answer.
The Go and Python clients retry `overloaded`, so they report it only at their deadline, and report `unknown` if that cuts an attempt short.
