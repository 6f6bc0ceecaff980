# copied-folder-is-vouched-for

The fault case of this name is a test of [vouch-misses-a-vouched-successor](vouch-misses-a-vouched-successor.md), whose page has the cause and the fix.
It covers the part that is fixed: a plain `gridlog vouch` must not count for a copy of a folder.
