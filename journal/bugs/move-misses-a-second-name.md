# move-misses-a-second-name

**Found by** an independent test of healing.

**How it showed.** `member move` put a seated acceptor on a machine with another seat, under a second name and without `--force`. That machine then acknowledged a write alone.

**Cause.** The leader learns an alias from a node that runs under the new name. `member replace` waits for that, but a move makes its change first.

**Fix.** The command resolves a host that is new to the cluster. If that has an address of a server's host, the guard counts the two as one.

A name with another address was [mended later](move-misses-a-second-address.md).
`copies_in_one_place`. Nothing runs under that name before the move, so nothing could be asked.

**Test.** The fault case of this name.

**Cost.** One lookup for each host, in such a move.
