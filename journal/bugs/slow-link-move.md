# slow-link-move

The fault case of this name is a test of [slow-link](slow-link.md), whose page has the cause and the fix.
It moves a volume over links of 3 MB/s.
