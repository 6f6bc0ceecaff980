# restore-is-cut-short

The fault case of this name is a test of [half-restored-host-starts](half-restored-host-starts.md), whose page has the cause and the fix.
It cuts a restore short at each of its syncs, and demands that nothing starts on a partial result.
