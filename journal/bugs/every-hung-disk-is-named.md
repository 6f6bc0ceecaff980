# every-hung-disk-is-named

The fault case of this name is a test of [hung-disk-looks-healthy](hung-disk-looks-healthy.md), whose page has the cause and the fix.
It hangs the disk of each acceptor and replica in turn, and `gridlog health` must name it.
