# slow-link-rebuild

The fault case of this name is a test of [slow-link](slow-link.md), whose page has the cause and the fix.
It rebuilds a replica over links of 1 MB/s.
