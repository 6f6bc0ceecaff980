# tree-copy-stops-at-a-long-path

**Found by** an independent test of the examples.

**How it showed.** A legal rename put a directory at a path of 4,097 bytes. From then on the copy of the volume raised `Invalid`.

**Cause.** `TreeCopy._list` lists by path, and expects only `NotFound` and `NotADirectory`.

**Fix.** The copy asks for no path that is too long. The rename that brings such a directory back makes it read the subtree again.

**Test.** The case of this name.
