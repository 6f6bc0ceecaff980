# `find` dropped a condition

**How it showed.** An independent test of the commands ran `find --name 'old*' -name '*.tmp'`, which printed every `*.tmp`.

**Cause.** A later condition took the place of an earlier one.

**Fix.** An entry must meet all of them. `-print0` before a condition is refused, since find(1) would print every entry.

**Test.** `find_demands_every_condition`.

**Cost.** None.
