# stalled-log-is-named

The fault case of this name was written to check a promise, and is not the reproduction of a bug.
It demands that `gridlog health` says `log_stalled` when no slot is chosen, and that [its remedy](../remedies-of-health.md) works.
