# old-folder-hides-a-node

**Who found it.** An independent test of the fixes to backups.

**How it showed.** After new addresses, `gridlog host` found no node on its machine, if the folder of a replaced node was still there.

**Cause.** New addresses raise no epoch. So that folder, with the old ones, tied with the live folders.

**Fix.** At equal epochs, a folder wins if its own membership puts its node on this host.

**Test.** The case of this name in the fault suite.

**Cost.** None.
