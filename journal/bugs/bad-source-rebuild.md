# bad-source-rebuild

The fault case of this name is a test of [bad-source](bad-source.md), whose page has the cause and the fix.
It rebuilds a replica while one of its peers has a bad bit in its checkpoint.
