# restart-on-an-old-disk

The fault case of this name is a test of [one-down-one-restarted](one-down-one-restarted.md), whose page has the cause and the fix.
It demands that the fix does not believe an acceptor whose process restarts on an old image of its disk.
