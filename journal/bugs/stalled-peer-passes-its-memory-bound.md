# stalled-peer-passes-its-memory-bound

The fault case of this name is a test of [replica-passed-its-memory-bound](replica-passed-its-memory-bound.md), whose page has the cause and the fix.
It stops single threads of a replica while a peer reads that replica's journal.
