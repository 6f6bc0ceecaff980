# new-watch-asks-lanes-one-by-one

This case shows the wait behind [new-watch-is-always-trimmed](new-watch-is-always-trimmed.md).
