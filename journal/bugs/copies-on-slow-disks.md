# copies-on-slow-disks

The fault case of this name is a test of [slow-link](slow-link.md), whose page has the cause and the fix.
It demands that a rebuild, a move and a backup end while the replicas' disks and links are both slow.
