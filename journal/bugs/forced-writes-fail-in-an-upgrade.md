# forced-writes-fail-in-an-upgrade

The fault case of this name is a test of [dead-files-outlive-their-volume](dead-files-outlive-their-volume.md), whose page has the cause and the fix.
It demands that a delete which ends leases, and a forced end of collection, work before and after `upgrade finish`.
