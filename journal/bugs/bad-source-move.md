# bad-source-move

The fault case of this name is a test of [bad-source](bad-source.md), whose page has the cause and the fix.
It moves a volume from a replica in whose memory one bit has gone bad.
