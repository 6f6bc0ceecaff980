# walk-waits-for-each-directory

[A recursive list](../scan.md) has the cause, the fix and the figures.
