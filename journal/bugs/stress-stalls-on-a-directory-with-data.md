# stress-stalls-on-a-directory-with-data

**How it showed.** With `auto-split stress`, the planner failed to move a range again and again, and said that the directory kept changing, although nothing was written.

**Cause.** The entry of a subdirectory had more data than a transfer should carry. The survey then gave no transfer for it, which the mover took for a change.

**Fix.** Such an entry moves alone.

**Test.** The fault case of this name. It fails on 0.3.0.

**Cost.** None.
