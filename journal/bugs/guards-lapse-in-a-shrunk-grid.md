# guards-lapse-in-a-shrunk-grid

This is a form of [shrunk-grid-drops-the-guards](shrunk-grid-drops-the-guards.md), whose page has the cause, the fix and the tests.
An independent test removed one of two leader nodes without `--force` while the grid was shrunk. The loss of the other then stopped the cluster.
