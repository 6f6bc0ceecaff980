# planner-slows-some-loads

**Found by** a reading of the journal.

**How it showed.** [Once the planner had spread them](../spread-or-whole.md), `rename-heavy` held 0.81 to 0.94 of its rate, and `long-pages` 0.70.

**Cause.** A rename or a page that spans partitions costs more than one that does not. Neither has been measured since the planner last changed.

**Open.** No fix has been tried. The next step is to measure both again.

**Test.** It has no test. One needs a benchmark with and without the planner, on quiet cores.
